# A receiver's close during a brief outage fails a finished MPI job (open)

- **Found by** an independent test of the clients (`mpi-finalize-aborts-after-brief-outage`).
- **How it shows.** The acknowledgements of a last small `MPI_Send` are dropped for 150 ms. The message is received, but the sender's `fi_close` returns `-FI_ETIMEDOUT`, and Open MPI 4.1.4 exits with 255.
- **Cause.** A closing UDP endpoint leaves after 60 ms without data. 0.2.0 exits with 0 because its `fi_close` reported no failed send, not even a lost one. That was worse, so the report stays.
- **Not tried.** Letting queries and probes extend the wait. A close may take only 500 ms, so that would cover a tenth of the timeout.
- **Test.** `mpi.SlowKnownIssueFinalizeTest`, an expected failure.
