# The report gave a wrong cause and rewrote a name

Found by an independent test of the results. Scripts: `results/report-cause-busy-for-late-start`, `results/report-rewrites-block-name`.

**Cause of a write.** The run's only write, posted after 5 ms, got `busy sender`, "whose load needs 5,020.2 us". The load was the end time of the resource's ideal
bound, which holds idle time, latency and delay faults. It is now the duration of the busy period that holds the write, and it counts only if that period has
another write. The fabric links' periods are computed for each of the 20 listed writes, where the leaves' bounds were reused.

**Name.** The page replaced "us" after a digit in its whole data, so the block `replica 2 us-east` became `replica 2 µs-east`. It now does so only in the
keys that hold generated sentences.

Tests: `cli/report_test.py`, `WriteCauseTest` and `test_report_keeps_a_name_that_looks_like_a_time`.
