# A write after `spray_reset_peer` was flushed with no new error

- **Found by** an independent test of `spray serve`: `serve-flushed-after-reset`.
- **Symptom.** A receiver closed during a stream. The sender got `TIMEOUT`, reset the peer, and its next write ended with `FLUSHED`.
- **Cause.** The gateway had turned a success into that timeout, so the NIC's connection had not failed. The NIC then rejected a later write from before the reset, and flushed the new write with it.
  The client reports such a rejection as `FLUSHED`.
- **Fix.** A write that follows a reset stays in the client until the earlier ones have completed. The script then passed three runs of 25 s.
- **Test.** `WriteTrackerTest.KeepsRejectionBeforeResetFromFlushingLaterWrite`.
