# A fault that had ended before any post made P3 inconclusive

Script: `metrics-p3-inconclusive-by-ended-fault`. Found by an independent test of [the fix of P3](failover-verdict.md), which caused it.

- **Symptom.** A pace of 29% was `inconclusive` because of a lossy spine that had been repaired 99 ms before the first post.
- **Cause.** Any other fault of the step counted if it covered a planned write.
- **Fix.** It must last beyond the planned start of a write that it covers. That start is a lower bound of the post, so a fault between it and a dependent write's real post still counts, as does one after the write's end.
- **Test.** `test_fault_that_ends_before_the_first_post_leaves_a_dip_broken` in `cli/verdict_test.py`.
