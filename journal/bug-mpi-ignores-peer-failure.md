# Open MPI returned wrong results or hung after a peer had failed

- **Found by** an independent test of the clients (`mpi-collective-wrong-result`, `mpi-ignored-peer-failure`). 0.2.0 has the wrong all-gather too.
- **How it showed.** After an outage of 8 s between two hosts with two ranks each, Open MPI 5.0.11's `MPI_Allgather` returned `MPI_SUCCESS` with wrong data, and the job exited with 0. `MPI_Allreduce` gave wrong sums.
  `MPI_Comm_dup` and one-sided calls hung with 4.1.4.
- **Cause.** The provider failed each request, but `coll/han` discards the results of its sub-collectives. It is active only on several hosts with several ranks each, which no test had.
- **Fix.** On a queue that Open MPI opens, a peer's failure fails `fi_cq_read` itself, and Open MPI exits before the request completes. A post's own error could be ignored likewise, so it is reported through the queue too.
- **Why it names the consumer.** The defect is Open MPI's, and no attribute of an endpoint says that its errors are ignored.

  | Option, not built | Obstacle |
  | --- | --- |
  | Fail the read for every program, or for all with tagged, directed receives | A server that expects `-FI_EAVAIL`, as in 0.2.0, would end with its first dead client |
  | Test for Open MPI's variables or library in the process | An MPI program can also use libfabric directly |
  | Document `--mca coll ^han` | The default stays wrong, and the hangs remain |

- **Cost.** A program with `MPI_ERRORS_RETURN` gets no chance to handle a failed peer. Before, it got one unless a small send failed first. A static or renamed Open MPI keeps the bug.
- **Tests.** `mpi.SlowLostSendTest` now requires that exit, and that no request ends with the error. The two scripts end with an error in all nine cases.
