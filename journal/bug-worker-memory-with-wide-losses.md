# Open: a worker needs half as much memory again for a run with wide losses

Script: `follow-up/oversized-run-kills-sweep-workers`, which held before and now fails 5 of 5 times.

Its 24 small runs, a ring on 128 hosts with 2.6% loss in every plane, no longer fit under its `RLIMIT_DATA` of 150 MiB, so they stay `unfinished` beside the oversized one.
One such run on one worker needed at most 110 MiB before, and now needs between 160 and 180. In one process, its peak RSS rose from 68 to 81 MiB. The estimate is 191.6 MiB.

Builds without [the suspects' delivery log](suspects-delivery-log.md) pass under 120 MiB, and builds with it fail. I suspect the copies that a worker makes of a step's result. No fix has been tried.

Expected failure: `SlowKnownIssueWorkerMemoryTest` in `cli/worker_memory_test.py`.
