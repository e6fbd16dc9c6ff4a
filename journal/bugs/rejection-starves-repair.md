# On UDP with loss, a rejected write timed out the valid one before it

- **Found by** an independent test of the clients: `clients/rejection-starves-repair`.
- **Cause.** By the code, the lost packet of the valid write queued behind hundreds of refused ones, since the list of lost stripes was not in sequence order.
- **Fix.** That of bug-incast-first-write-waits.md. The script had already passed on the work on 0.3.0, in 1,000 trials.
- **Test.** `SequenceHeapTest` holds the order. A test of the whole case on the simulated host network passed on the transport of 0.2.0 too, at delays up to 2 ms, so it was not kept.
