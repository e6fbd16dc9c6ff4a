# Open MPI 4.1 hung or corrupted its heap at a full transmit queue

- **Found by** an independent test of the clients (`mpi-ssend-at-full-queue-corrupts-memory`). 0.2.0 has it too, and Open MPI 5 does not.
- **How it showed.** A rank with 70,000 pending `MPI_Isend` calls received 64 `MPI_Issend` messages, and both ranks stayed in `MPI_Waitall`. Other counts crashed.
- **Cause.** Open MPI acknowledges a synchronous send from its completion callback, and the provider refused that send with `-FI_EAGAIN`. The retry reads the queue again. By inference from a stack trace and a run with batches of one, that overwrites the outer batch.
- **Fix.** An empty send that is not injected and has no completion is never refused. It waits in the provider like any other.
- **Rejected.** No limit for any send: a sender that relies on `-FI_EAGAIN` would exhaust its memory while its peer is stopped.
- **Cost.** A program that posts only such empty sends had no backpressure, until [a separate limit](provider-empty-sends-unbounded.md).
- **Test.** `ProviderProgressTest.FullQueueAcceptsEmptySendWithoutCompletion`.
