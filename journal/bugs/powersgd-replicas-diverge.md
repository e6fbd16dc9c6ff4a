# DDP with the PowerSGD hook trained replicas that diverged

- **Found by** an independent test.
- **How it showed.** With two or more buckets and no fault, the ranks' gradients differed by 56% to 148%. With unequal buckets the group failed.
- **Cause.** Each future's callbacks ran on their own thread, and the collectives that they called raced with each other and with the backward pass. Equal sizes have equal signatures.
- **Fix.** A group's next collective waits for the callbacks of its earlier futures. [The design and its cost](../collective-order.md).
- **Test.** `CallbackTest` in tests/system/torch/check_matching.py.
