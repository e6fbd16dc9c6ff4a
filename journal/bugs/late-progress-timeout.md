# A slow path that had recovered postponed the progress timeout (open)

- **Found by** the test that [an earlier fix](progress-timeout-of-sixteen.md) left as an expected failure.
- **How it showed.** After data with a round trip of 0.8 timeouts, a write that could not arrive failed after about ten such round trips.
- **Cause.** The limit was at least 8 loss timeouts, whether or not the queue that had raised them still existed.
- **Attempt.** It was 2 loss timeouts if the stall has had a probe reply, and none slower than 2 R.

| 8 loss timeouts apply | Runs with a failed write, of 400 with a NIC of 10 to 100 Mbit/s and a timeout of 3 to 20 ms |
| --- | ---: |
| Always, as before | 59 |
| Never | 86 |
| After a reply that took R more than the fastest, or without any | 63 |
| After a reply that took over 2 R, or without any | 59 |

- **Undone.** An independent test found false timeouts: 7 to 12 of 21 writes into a NIC at 112 Mbit/s with 4 MiB buffers, 5 us links and an MTU of 512. A probe waits for only one packet, so it can be prompt while data is queued. That is worse than a late error.
- **Tests.** `RegressionTest.SlowQueueWithPromptProbesCausesNoError`. Expected failure: `KnownIssueProgressTimeoutTest`.
