# Slow or lost probe replies postponed the progress timeout

- **Found by** a review of [an earlier fix](requests-starve-slow-link.md), which caused it.
- **How it showed.** A write whose data can never arrive failed after 16 timeouts. The promise is 2, with trimming and an ample control buffer.
- **Cause.** The longer limit also applied after a probe reply that was slow or took 8 probes, and without any reply.
- **Fix.** That rule is removed.
- **Cost.** Some writes that stall for two timeouts fail again. Runs with a failed write, before and after: 66 and 71 of 700 with a flapping NIC, 2 and 3 of 600 with a slow one, none of 300 with heavy loss. Of 60 incasts with timeouts of 2 to 10 ms, 2 and 5; the three had exceeded the survey's 3 s of computing. Each of these runs also failed before the earlier fix.
- **Open.** The limit is still at least 8 loss timeouts, which exceeds 2 timeouts after data with a round trip above a fifth of one. That stays, since it only delays an error, and keeps a slow queue from failing writes that it would deliver.
- **Wrong guess.** A constant delay of 0.5 to 4.5 ms each way, with a timeout of 10 ms, does not show the open case. A queue that grows gradually does.
- **Tests.** `ErrorTest.SlowRepliesDoNotPostponeTheProgressTimeout` and `LostRepliesDoNotPostponeTheProgressTimeout`. Expected failure: `KnownIssueProgressTimeoutTest`.
