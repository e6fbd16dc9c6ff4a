# Open: a short write long after a failure takes its receiver below 85%

Script: `v3-short-write-dip-beside-dead-plane`. Found by an independent test of the scheduler's fixes. 0.2.0 has it too.

- Beside a silently dead plane, writes of 16 KiB at 500 us leave five receivers of a long permutation a window at 80%. The receiver probably reserves a share for the short write while that waits for a lost packet.
- Beside a dead NIC link on two planes, writes of 4 KiB lower an all-to-all's pace from 98% to 51%. From the code: `Scheduler::add_write` sets `posted_size` to the backlog, which lowers the weight of a half-sent connection.

In that test's survey, P3 is `broken` in 109 of 1,070 runs, against 74 before the recovery judge and the rule for overlaps were tightened. The others are unexamined. No fix has been tried.

Expected failures: `SlowKnownIssueShortWriteTest` in `cli/failover_miss_test.py`.
