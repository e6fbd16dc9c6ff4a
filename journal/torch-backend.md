# The back end for torch.distributed

## The problem

The PyTorch example needed mpirun and its own process group over mpi4py, with three collectives. Nobody runs a job that way. The goal: a stock script, Gloo's weights, and a
64 MiB all-reduce on four ranks 1.5 times as fast as Gloo's, or 3 times with 1% loss.

## Structure

The collectives work on bytes and know nothing of PyTorch, so CI tests them without its 1.6 GB. A schedule is a function from a lane and a step to at most one send, one receive and a
computation. Lanes are independent, which gives the pipeline, and later gave the division among threads for free.

| Question | Choice | Reason |
| --- | --- | --- |
| Equal weights | Gloo's parts and its direction around the ring | Sums of floats depend on the order. The digests were equal at the first run |
| Overlap of collectives | One at a time | Queued operations on one tensor are then right, as with NCCL |
| Callbacks of futures | A thread for each, [in a fixed order](collective-order.md) | PowerSGD waits for a collective inside a callback, which would block the group's thread |
| Import | An entry point in `torch.backends` | The script stays unchanged |
| Rendezvous | A random prefix, by challenge and response | The store keeps the names of a destroyed group. A counter for each rank would differ after a rank died before its first use |
| Mismatched calls | A hash of the arguments in each message | Equal sizes of different types would otherwise give a wrong sum |

Two tests failed now and then, both for the error's text. A mismatch could surface as a truncated message, which did not say so. And a worker's error failed the peers, whose failure
reached the first thread before that error did, so no rank named the cause. A group now prefers any error of its own to a peer's failure: 600 repeats pass, where the first test had failed 188.

## One endpoint was as slow as Gloo

With one endpoint the all-reduce took 108 ms against Gloo's 123. The profile was flat: kernel copies 10%, checksums 8%, the sum 5%. All of the receiving, the acknowledgements and the
building of datagrams run under one lock. Two and four process groups on slices of the tensor took the same processor time (117, 112 and 127 ms for a rank) in 108, 86 and 73 ms on
a busy machine. So a group now has several endpoints, which take the lanes in turn.

Milliseconds on an idle machine with 32 AMD EPYC cores, between namespaces with MTU 1500; medians of three turns. Each row changes one thing from the third, whose segments had 128 KiB to 1 MiB.

| Design | 1 MiB | 8 MiB | 64 MiB | 64 MiB, 1% loss |
| --- | ---: | ---: | ---: | ---: |
| 1 endpoint | 3.9 | 17.8 | 108 | 326 |
| 2 endpoints | 3.9 | 16.1 | 69 | |
| 4 endpoints | 4.9 | 14.1 | 52 | 122 |
| `SPRAY_SEND_THREADS=2` | 4.6 | 14.0 | 52 | 140 |
| `SPRAY_SEND_THREADS=1` | 4.0 | 13.9 | 59 | |
| The same with 8 endpoints | 4.1 | 11.5 | 49 | 134 |
| 4 lanes at a time, not 8 | 3.9 | 12.9 | 49 | |
| Segments up to 512 KiB | 4.1 | 12.6 | 50 | |
| Segments from 256 KiB, a quarter of a part | 4.1 | 13.4 | 51 | |
| Segments from 64 KiB (chosen) | 3.3 | 12.9 | 48 | |
| Gloo | 5.6 | 19.4 | 123 | 724 |

Only the endpoints matter: rows that are the same design at 64 MiB differ by 10%. The first guess, that the segment size was the limit, came from a machine at a load of 30, where
Gloo alone varied from 109 to 269 ms. Pinning the ranks to 8 of its cores made both slower, and no steadier.

The better place for this is libspray, where MPI and NCCL would gain too: several receiving threads behind one address. All figures here and in docs/pytorch.md precede
its receive threads, so one endpoint deserves another measurement.

## The first measurement beside Gloo

As root, `bench/torch/torch_comparison.py PYTHON [--loss-percent 1]` times four ranks in network namespaces, with one bridged link of MTU 1500, and checks the results.
The lossy links have no segmentation offload, so that a loss is one packet. Milliseconds on an otherwise idle virtual machine with 32 AMD EPYC cores; median and range of three alternating turns.

| Collective | Size | spray | Gloo | Speedup | spray, 1% loss | Gloo, 1% loss | Speedup |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| All-reduce | 64 B | 1.0 (1.0-1.1) | 3.0 (3.0-3.3) | 3.1 | | | |
| All-reduce | 1 MiB | 3.4 (3.4-3.5) | 4.5 (4.2-4.5) | 1.3 | 8.2 (8.1-8.3) | 17 (16-19) | 2.1 |
| All-reduce | 64 MiB | 49 (44-51) | 122 (113-127) | 2.5 | 118 (117-124) | 506 (482-940) | 4.3 |
| All-to-all | 1 MiB | 1.8 (1.7-1.8) | 1.8 (1.8-1.9) | 1.0 | 4.1 (4.0-4.1) | 7.1 (6.1-209) | 1.7 |
| All-to-all | 64 MiB | 23 (23-26) | 68 (68-69) | 2.9 | 68 (68-70) | 273 (240-409) | 4.0 |

**The gain without loss comes from more cores.** With 4 cores and 2 threads for each rank, the 64 MiB all-reduce has a speedup of 1.9, and with 2 cores and 1 thread 1.1.
spray takes about 1.5 times Gloo's processor time.
