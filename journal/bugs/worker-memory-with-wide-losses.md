# A run fails under a resource limit that has room for it

Script: `follow-up/oversized-run-kills-sweep-workers`, which held before [the suspects' delivery log](../suspects-delivery-log.md) and failed 5 of 5 times with it.

Its 24 small runs, a ring on 128 hosts with 2.6% loss in every plane, no longer fitted under its `RLIMIT_DATA` of 150 MiB, so they stayed `unfinished`.
One such run on one worker had needed at most 110 MiB, and now needed between 160 and 180.

Wrong guess: the copies that a worker makes of a step's result. Massif shows a peak heap of 56 MiB, most of it packets.

Cause: `spray` pads each growth of a heap by 64 MiB, for huge pages. The padding is never touched, but `RLIMIT_DATA` and `RLIMIT_AS` count it.
The log took the heap past its first 66 MiB, and strace shows the failed request: 69 MiB, for an allocation of 5. Each thread's heap has its own padding, so
the same run on 8 threads failed under 240 MiB.

Fix: each process sets its own padding, and only if neither limit is set. The worker now fits in 110 MiB and the 8 threads in 160. The script held 3 of 3 times.

Cost: under such a limit, less of the heap is on huge pages. I did not time that.

Tests: `SlowWorkerMemoryTest` in `cli/worker_memory_test.py`.
