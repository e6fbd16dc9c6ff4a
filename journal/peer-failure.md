# A failed peer must end an MPI job

## The problem

The outside check found one hang in a campaign of 8 jobs on `spray serve`: a worker was replaced, and for 200 s all three ranks lived and none printed an error
(`check_promises.py mpi_serve`, seed 840007). Of the other 7, 4 ended with a segmentation fault.

A rollback fails every rank's writes at once. Open MPI stores the error of an `MPI_Isend` in its request, and `mpi_check` probes before it waits for its requests.
So each rank knew of the failure, and the provider answered each `FI_PEEK` with `FI_ENOMSG` for ever. The seed does not fix the moment of the fault, and that run left no stacks.
`tests/system/mpi/mpi_lost_send.cpp` forces the order: it posts while a worker is stopped, and the test then kills the worker. On the earlier provider the probe and the receive hang with the
same empty log, and the injected send crashes at the same address.

The wildcard probe was one of four ways to wait for a message that cannot come:

| Gap | Now |
| --- | --- |
| A failed side reported only in reply to the peer, so a peer that only received never learned | It repeats the report every 500 ms until one is acknowledged |
| A directed receive sent no liveness check | It does, and so does a repeated directed peek |
| A peek never failed, not even for a failed source | It fails like a receive |
| A receive from any source never failed | See below |

## Receives from any source

| Option | Verdict |
| --- | --- |
| Fail the whole endpoint | A server would end with its first dead client |
| An entry in the event queue | Open MPI opens none |
| Fail the posted wildcard receives once | An `MPI_Irecv` that nobody tests would absorb the error, and the next probe would hang |
| Repeat the failed writes after a rollback | A failed write may have been delivered, so every notification would need a sequence number. A timeout would still hang |
| Fail them until the peer is removed, as MPI's fault tolerance does until a failure is acknowledged | Chosen, for endpoints with `FI_DIRECTED_RECV`. Without it a receive has no source, and is only a buffer |

The price: a rank that is stopped beyond the timeout now also fails peers that only wait for it.

## The null context

Open MPI 4.1.4 calls a function through the context of every error entry. It opens its endpoint with a null context, which fi_endpoint(3) prescribes for an inject's error. It also
acknowledges `MPI_Ssend` with `fi_tsendmsg`, a null context and no `FI_COMPLETION`, so a rule for inject calls alone would have left that crash.

| Option | Verdict |
| --- | --- |
| No entry | The man pages require one, and the error could go unnoticed |
| A context that looks like a request of Open MPI | Depends on its private layout |
| `inject_size` 0 | Leaves the acknowledgement and empty messages, and makes each small send wait for a round trip |
| One `fi_cq_read` returns the error itself, and the entry follows | Chosen. fi_cq(3) allows any negative code, and Open MPI prints it and exits |

## A successful send that was never received

The outside check then lost confirmed messages in 32 of 60 rollbacks with six clients. A side that fails ends its granted receives at once. A payload could be placed already, with its
completion not yet polled: the receive had an error, and the sender's write, and so its send, succeeded. UDP had the same race.

| Option | Verdict |
| --- | --- |
| Poll once more before failing the receives | The completion can wait behind an earlier write that is still missing |
| Revoke the buffers, and fail the receives after the failure report has ended | A paused sender can supply that earlier write later than any timeout |
| A rendezvous succeeds only with the receiver's receipt | Chosen. It needs no timing argument, and costs one notification for each poll that completes payloads |

The send also waits for its own write, which may still be reading the buffer when the receipt or a failure report arrives.
Afterwards 45 rollbacks lost nothing. [The cost](mpi-speed.md#the-receipt) is up to a sixth at 1 MiB.
