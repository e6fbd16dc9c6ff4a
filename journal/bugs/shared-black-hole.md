# Two workers that lost their large packets stalled a run

- **Found by** an independent test of the cluster: `cluster-two-black-hole-workers-stall-run`.
- **How it showed.** Two of three workers lost their packets above 1,400 bytes to the coordinator. With `--worker-timeout 500ms`, about half of the runs made no progress for over 80 s. 0.2.0 stalls too.
- **Cause.** A join request was small enough to pass, so the workers returned after each timeout, which then doubled. The first timeout ended the epoch, so the second did not count for a [quarantine](black-hole-worker-doubles-stalls.md). If they held both copies of an image, the coordinator relayed it over the failing connections.
- **Fix.** A join request is padded to 10 KiB, more than a jumbo frame. Such a path is then a cut-off worker, which the run already handles. Both of two simultaneous timeouts count too.
- **Measured** with the independent test's script. Before: 43, 44, 98 and over 100 s. After: 5 to 7 s in 8 of 8 runs; the run takes 5 s without the fault.
- **Rejected.** Counting the second timeout alone leaves the relay's stalls, and misses timeouts that are over 100 ms apart. Not relaying a quarantined worker's images would discard the checkpoints of workers that were only paused.
- **Cost.** Such a worker cannot serve as a spare or a relay, does not hear of the run's end, and exits with status 3 after `--join-timeout`. If the others lack the memory, the run ends with status 3 after five worker timeouts, as in any outage, and `--resume` continues it. Each join sends 10 KiB more.
- **Tests.** `test_workers_whose_paths_carry_only_small_messages_do_not_join_again` in `cli/cluster_recovery_test.py`, and `RollbackTest.TwoWorkersThatTimeOutTogetherThreeTimesAreLeftOut`.

An independent test of the fix found that nothing named the cause: the worker closes after 8 s, and the coordinator logged only its own timeout of 20 s.
It now logs both (`test_coordinator_logs_a_join_request_that_does_not_arrive`). A run so small that it sent no full-size packet used to work on such a path, and no longer does.
That line then appeared in 15 of 20 healthy starts, for links that a worker had itself rejected, as another independent test found. It now needs a request that did not arrive in 4 s (`DoesNotLogLateCloseAfterRequest` and `DoesNotLogEarlyCloseWithoutRequest` of `NetworkLimitsTest`, which fail without their conditions).
