# A late high-priority write made an incast `held`

- **Found by** an independent test of the operator's tools: `operator-p4-held-by-late-high-priority`.
- **How it showed.** An incast at 3.64 times the fair share was `held` at 1.09 beside a write that was posted after its limit had passed.
- **Cause.** Every high-priority write counted that overlapped the actual incast, however late that was.
- **Fix.** As with an outage, one counts only if it starts before the limit. That runs from the block's last post.
- **Not chosen.** Counting only those within the fair-share time: an incast within its limit may rightly wait for a later one.
- **Test.** `test_high_priority_write_after_the_limit_excuses_no_miss` in `cli/incast_contention_test.py`.
