# What the provider does when a peer fails

## The problem

After an outage of over 5 s, Open MPI returned `MPI_SUCCESS` with wrong data and exited with 0, where `tcp;ofi_rxm` gives the right result after 45 s.
The provider failed every request correctly. Open MPI discards those errors in `coll/han`, in `MPI_Testall` on persistent requests (4.1.4), in `MPI_Isendrecv` (5.0.11) and elsewhere.
`OMPI_MCA_coll=^han` was the documented remedy, and covered only the first. [Four ways to report the error differently](bugs/mpi-ignores-peer-failure.md) had failed.

## Options

| Option | Result |
| --- | --- |
| Only a longer timeout | Moves the wrong data to a longer outage |
| Never fail a peer | A job with a lost host hangs for ever |
| Recognise Open MPI, and fail `fi_cq_read` for it | Worked, and was withdrawn: it misses a static or renamed library, and every other careless caller |
| Wait 900 s and then end the process; error entries on request | Chosen. It needs no list of the calls that are safe |

The earlier search assumed that the default must keep error entries for conforming programs. No report satisfies both kinds of caller, so one must opt in.
A program that forgets the variable ends with a message that names it; the other default gives wrong results silently.

`report` also keeps the timeout of 5 s, so that one variable restores all of the earlier behaviour. A program that handles errors wants them soon.

## Where the process ends

Every error entry of a failed peer comes from `ChannelContext::end_operation`. The first prototype had only that exit. But a post returns its error directly, and `coll/han` ignores that too,
so a lost `spray serve`, a peer that cannot be connected and a lack of memory also exit. A failed channel alone does not: protocol writes fail whenever a peer has simply closed. Neither does an operation that `fi_close` discards.

`_exit` skips the exit handlers, which could call libfabric under the domain's lock. Standard output is flushed first, unless another thread holds it.

## What a timeout of 900 s broke

Many constants were fractions of the timeout.

| Constant | At 900 s | Now |
| --- | --- | --- |
| Backoff of probes and queries | 56 s: a write resumed as long after the repair as the outage had lasted | At most 0.5 s |
| Start of a route search | 300 s | At most 1.7 s |
| Longest round trip that reaches the timers | 56 s. After a pause of 12 s, with 20% loss, 5 of 9 runs ended 0.4 to 14 s late | 0.5 s for data, 1 s for a probe: 0 of 6 |
| A peer that has ended | 900 s | [5 s](udp-silent-peers.md) |
| A close that waits for a live peer to take a message | 900 s, also if both ends are closing | Still 5 s |
| A close that waits for a silent sender | | [10 s](udp-silent-peers.md#close) |

## Results

Four ranks with 1 MiB for each peer; all UDP is dropped before the call. The calls are blocking, nonblocking and neighbor collectives, point-to-point and persistent requests, probes, collective file I/O,
`MPI_Comm_dup` and `MPI_Comm_split`, and one-sided calls on 4.1.4 or partitioned calls and `MPI_Isendrecv` on 5.0.11. One run each.

| Outage | Open MPI 4.1.4, 28 calls | 5.0.11, 29 calls |
| --- | --- | --- |
| 8 s, no variable | All right | All right |
| 45 s, no variable | All right | All right |
| 4 s, `SPRAY_TIMEOUT_MS=500` | All end with the message | All end with the message |

On two hosts with two ranks each, where 5.0.11 selects han, an all-gather is right too, and the job ends within about a second of the repair.

## Released behaviour that has changed

Seven regression programs expected the old defaults, and fail under the new ones. Each passes with the one variable of its row.

| Program | It now | Passes with |
| --- | --- | --- |
| `A2-directed-receive-misses-dead-peer`, `closed-peer-reported-as-bad-key`, `closing-endpoint-confirms-delivery`, `first-use-of-peer-clears-write-error`, `rollback-fails-confirmed-message`, `region-close-use-after-free` | Exits with the message, where it reads an error entry | `SPRAY_ON_PEER_FAILURE=report` |
| `A3-mpi-segfault-on-failed-peer` | Waits for its stopped rank, where it allows 50 s | `SPRAY_TIMEOUT_MS=5000` |

An MPI program with `MPI_ERRORS_RETURN` no longer sees a peer's failure. Open MPI could not continue correctly after one.

## Two hints that were not honoured

- `tx_attr->tclass` was echoed and never applied. `FI_TC_LOW_LATENCY` now selects the transport's high priority, and any other class is answered with `FI_TC_BEST_EFFORT`.
- `FI_PROGRESS_AUTO` was refused. The refusal was honest: the domain's thread slept while no operation was posted, so a read of such a target hung. With that hint it now polls always.
