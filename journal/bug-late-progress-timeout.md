# A slow path that had recovered postponed the progress timeout (partly fixed)

- **Found by** the test that [an earlier fix](bug-progress-timeout-of-sixteen.md) left as an expected failure.
- **How it showed.** After data with a round trip of 0.8 timeouts, a write that could not arrive failed after about ten such round trips.
- **Cause.** The limit was at least 8 loss timeouts, whether or not the queue that had raised them still existed.
- **Fix.** It is 2 loss timeouts if the stall has had a probe reply, and none slower than 2 R.

| 8 loss timeouts apply | Runs with a failed write, of 400 with a NIC of 10 to 100 Mbit/s and a timeout of 3 to 20 ms |
| --- | ---: |
| Always, as before | 59 |
| Never | 86 |
| After a reply that took R more than the fastest, or without any | 63 |
| After a reply that took over 2 R, or without any (kept) | 59 |

- **Open.** If the probes stay slow, the error is as late as before. The sender cannot tell that from a queue that will deliver, and the table shows the cost of guessing.
- **Tests.** `ProgressTimeoutTest`. Expected failure: `KnownIssueProgressTimeoutTest`.
