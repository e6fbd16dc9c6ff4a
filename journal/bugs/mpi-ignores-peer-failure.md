# Open MPI returns wrong results or hangs after a peer has failed

- **Found by** an independent test of the clients (`mpi-collective-wrong-result`, `mpi-ignored-peer-failure`). 0.2.0 has the wrong all-gather too.
- **How it shows.** After an outage of 8 s between two hosts with two ranks each, Open MPI 5.0.11's `MPI_Allgather` returns `MPI_SUCCESS` with wrong data, and the job exits with 0. `MPI_Allreduce` gives wrong sums,
  and a partitioned receive stale data. With 4.1.4, `MPI_Comm_dup` hangs, and one-sided calls of `osc/pt2pt` hang, crash or give stale data.
- **Cause.** The provider fails each request, but Open MPI discards the status of some internal requests, as `coll/han` does for its sub-collectives. han is active only on several hosts with several ranks each, which no test had.

## A fix that worked, and was withdrawn

Commit 052cc01 recognised Open MPI by the library name of `fi_cq_open`'s caller. On such a queue, a failed peer or post failed `fi_cq_read` itself, and Open MPI exited. The two scripts ended with an error in all nine cases.
That is a mode that recognises a case, which the project's rules forbid. It also left the bug in a static or renamed Open MPI, and took every failure away from programs with `MPI_ERRORS_RETURN`.

## Mechanisms that are the same for every program

Open MPI's `mtl/ofi` exits for a failed `fi_cq_read`, a failed `fi_cq_readerr` and the error of a probe; 5.0.11 also for an error entry without a context.
No value of `err` in the entry of a send or receive is fatal, and the error of a post goes to the caller that ignores it.

Four variants were built, each acting once, at a process's first failed peer. The tests are 19 of the provider's failures and the check `libfabric_udp`. One run each, unless stated.

| Variant | All-gather, 5.0.11 | `MPI_Comm_dup`, 4.1.4 | Failed tests of 20 | Other results |
| --- | --- | --- | ---: | --- |
| `fi_cq_read` fails before the entry | Error | Error | 3 | The conforming program of `A2-directed-receive-misses-dead-peer` aborts without its entry |
| `-FI_EAVAIL`, and then `-FI_EAGAIN` from `fi_cq_readerr`, as in a race of two threads | Wrong | Hang | 12 | That program aborts too |
| An extra error entry with a null context, which fi_cq(3) allows | Error | Segmentation fault | 8 | `libfabric_udp` is among them, and `mpi_udp` fails too |
| The entry comes first, and the next `fi_cq_read` fails | Error | Error | 9 | `MPI_Bcast` returns wrong data before the job ends, in 1 of 2 runs |

The last row also excludes every rule that reacts to an ignored error, such as to a further post to the failed peer: the wrong result can come first.
So the first report must be fatal to Open MPI, and none that was fatal left the other programs unharmed.

Not built: never failing a peer, as on TCP, breaks the promise that a dead peer gives `FI_ETIMEDOUT`. Choosing by hints or API version recognises Open MPI again.
A variable that turns on the first variant would leave the default wrong.

## State

The documented environment has `OMPI_MCA_coll=^han`, which is a workaround for the collectives alone. `mpi.SlowFailedPeerTest` checks it.
`mpi.SlowKnownIssueIgnoredErrorTest` expects the wrong all-gather, with 4.1.4's han, and the hang of `MPI_Comm_dup`.

## Resolution

The provider now waits as long as TCP and then ends the process: [failure-policy.md](../failure-policy.md). The tests above are `mpi.SlowFailedPeerTest`.
