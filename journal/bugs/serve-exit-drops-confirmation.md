# `spray serve`: a received write timed out if its receiver exited at once

- **Found by** an independent test of the clients (`serve-exit-drops-confirmation`).
- **How it showed.** A receiver polled its last completion and exited without closing its endpoint. In about 7% of the trials the sender got `SPRAY_WRITE_TIMEOUT`, and in 42 of 50 with the receiver on one processor. No data was lost.
- **Causes.** The library returned a completion while its confirmation was still queued behind an earlier one. And a channel closed at a write error without reading its remaining input,
  which an exit with unread events causes at the gateway. The second was found in the code.
- **Fix.** The library's channel writes each message synchronously if the socket has room, so the socket has the confirmation before a poll can see the completion.
  The earlier write had usually finished, and only its completion handler was pending. After a write error a channel reads to the end of its input.
- **Rejected.** Waiting in the poll for the confirmation, which [broke its timeout](serve-poll-exceeds-timeout.md). Waiting for the channel to drain: in a stream it need never drain.
  Hiding such completions from a poll: a sender could then have its success before the receiver's poll found anything, and the provider's drain after `spray_connect_peer` could miss an error.
- **Cost.** A system call for each confirmation. In three alternating runs of `spray perf` for 3 s on a loaded machine, 1.32 to 2.00 million writes of 64 B completed, and 1.15 to 1.83 million before.
- **Left open, and fixed later** ([upload](serve-confirmation-behind-upload.md), [acknowledgement](serve-lost-ack-of-departed-receiver.md)). A second independent test found two more causes. Both also defeated the waiting poll, and neither affects a receiver that closes its endpoint.
  - The confirmation is behind the receiver's own upload, and the exit's reset discards the send buffer: 31 of 450 trials with 8 MiB (`v2-clients-exit-during-upload-times-out`).
    With synchronous writes one rerun had 0 of 300, but the cause remains, and a full socket shows it in every run. A packet loss between machines can do the same. Only a wait in the poll, or a second connection for confirmations, would avoid it; the second was not tried.
  - The simulated acknowledgement is lost, and the crashed host answers no retransmission (`v2-clients-exit-after-lost-ack-times-out`).
    A NIC that went on acknowledging after its client's death would no longer model a crash; that was not tried.
- **Tests.** `ReceiverExitTest.ReceivedWritesSucceed` and `NetworkTest.DeliversLastMessageOfPeerAfterWriteError`.
