# sweep.csv had 0 where summary.json has `null`

- **Found by** an independent test of sweeps: `sweep-ideal-time-zero-for-null`. 0.2.0 has it too.
- **How it showed.** `ideal_ns` was 0 if every sender had crashed at time 0, and both times were 0 for a run without traffic.
- **Cause.** Both started at 0, and only a longer step replaced them.
- **Fix.** They start unset. The printed table leaves such runs out of its median and its worst time.
- **Test.** `LocalWorkerSweepTest.test_a_time_that_is_null_in_the_summary_is_empty_in_the_table`.
