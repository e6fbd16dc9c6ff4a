# Calls that the docs promised were refused

- **Found by** an independent test.
- **How it showed.** An output with a stride of 0 and a sparse float16 sum failed the group. A uint32 sum was refused, and `dist.monitored_barrier` raised `ValueError`.
- **Cause.** ATen has no such copy or arithmetic. PyTorch compares the name of the back end with "gloo" in `monitored_barrier` of distributed_c10d.py, before it calls the group.
- **Fix.** The distinct elements of such an output are written and then compared with the result. The wide unsigned types have loops of their own, and sparse float16 and bool add as float32. A sparse type without a sum is refused before the job is submitted. No back end can change `dist.monitored_barrier`; `group.monitored_barrier()` works.
- **Test.** `ReductionTest` and `OverlapTest.test_output_with_a_stride_of_zero` in check_matching.py.
