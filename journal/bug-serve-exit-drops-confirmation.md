# `spray serve`: a received write timed out if its receiver exited at once

- **Found by** an independent test of the clients (`serve-exit-drops-confirmation`).
- **How it showed.** A receiver polled its last completion and exited without closing its endpoint. In about 7% of the trials the sender got `SPRAY_WRITE_TIMEOUT`, and in 42 of 50 with the receiver on one processor. No data was lost.
- **Causes.** The library returned a completion while its confirmation was still queued behind an earlier one. And a channel closed at a write error without reading its remaining input,
  which an exit with unread events causes at the gateway. The second was found in the code.
- **Fix.** A poll returns a receive completion once the socket has taken its confirmation, and waits up to 100 ms for that.
  After a write error a channel reads to the end of its input.
- **Rejected.** Sending each confirmation at once and waiting for the channel to drain: in a stream it need never drain. They now go in groups.
  A draft hid such completions from a poll. A sender could then have its success before the receiver's poll found anything, and the provider's drain after `spray_connect_peer` could miss an error.
- **Cost and limit.** A poll can exceed its timeout by 100 ms if the server stops reading just after a delivery. Between machines, a confirmation that is lost in the network can still be cut off by the exit's reset.
- **Speed.** Three alternating runs of `spray perf` on a loaded machine: simulated latency and bandwidth are unchanged. In 3 s of wall time, 0.82 to 0.99 million writes of 64 B completed, and 0.99 to 1.22 million before.
- **Tests.** `ReceiverExitTest.ReceivedWritesSucceed` and `NetworkTest.DeliversLastMessageOfPeerAfterWriteError`.
