# A hopeless write failed after ten long round trips

- **Found by** an independent test.
- **How it showed.** After round trips of 8 ms with a timeout of 10 ms, a write whose data could no longer arrive failed only after about ten of them.
- **Cause.** The progress timeout waited for eight loss timeouts, in case the packet was queued behind duplicates.
- **Fix.** It does so only while ACKs report such packets, and otherwise waits for three.
- **Test.** `ErrorTest.LongRoundTripDoesNotPostponeTheProgressTimeout`.
