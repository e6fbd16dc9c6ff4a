# A short timeout overrode a slow receiver's grant (partly fixed)

- **Found by** a survey for [the timeouts behind long queues](bug-healthy-incast-long-queue.md), with a receiver or plane degraded to a half, a quarter or a tenth of its rate.
- **Symptom.** 17 of 200 jobs had timeouts, and one did not end within 30 s. With the longer progress timeout, two of the 17 did not end either.
- **Cause.** A sender waited at most a sixteenth of the timeout for its grant, so a short timeout forced a minimum rate. With 2 ms, 32 senders offered 43 times what a receiver of 200 Mbit/s could take, and their queries, which have priority, then filled its ports.
- **Fix.** The bound is at least one loss deadline, which the progress timeout now allows for. All 200 jobs end, and 2 have timeouts.
- **Cost.** A sender with a long wait learns later of a better grant. Of 300 other jobs with timeouts of 2 to 100 ms, six took 1.10 to 1.48 times as long. A bound of 4 or 100 loss deadlines removed no further timeout.
- **Open.** Both remaining jobs have no trimming, one plane at a tenth of 1 Gbit/s, 128 KiB buffers and 64 or 128 senders. Nine in ten packets are dropped, and some connections place nothing for 16 timeouts of 5 or 20 ms.
- **Tests.** `RegressionTest.SlowReceiverKeepsItsGrantUnderAShortTimeout`. Expected failure: `KnownIssueSlowReceiverTest`.
