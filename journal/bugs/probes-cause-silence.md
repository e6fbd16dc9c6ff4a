# Probes filled a slow link, and writes timed out

- **Found by** an independent test.
- **How it showed.** An incast of 256 short writes into 100 Mbit/s failed with a timeout of 2 ms, and so did writes into a slow NIC after an outage of 0.6 ms.
- **Cause.** The senders' queries and probes exceeded the link's rate, and delayed both their own answers and the data beyond the timeout.
- **Fix.** The receiver detects that backlog and sends [keepalives](../keepalives.md), under which its senders limit their requests.
- **Cost.** The error after such a receiver's crash comes up to 1.5 timeouts later.
- **Test.** `RegressionTest.FirstQueriesOfAnIncastCauseNoError`, `KeepaliveTest`, `BacklogDetectorTest`.
