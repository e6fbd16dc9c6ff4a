# MPI on UDP beside tcp;ofi_rxm

The target was to be level from 1 to 64 MB, and twice as fast with 1% loss. docs/mpi.md has the final table: 5 of the 9 cells
are level, and 6 of 9 reach twice. The first measurement, with 4 ranks, had all-to-all at 0.5 to 0.6 of TCP's speed, and a 1 MiB all-reduce
at 0.54 without loss and 0.99 with it.

## The limit

A rank of an all-to-all sends and receives on one thread. About 45% of its transfer time was in `sendmmsg`, 15% in XXH3, mostly the
first touch of the source, and 12% in `recvmmsg`. TCP has no checksum on a veth pair, and receives straight into the buffer.
One thread therefore cannot match TCP in both directions, though it can in one, where the two ends share the work.

## Sending threads

The planes of a batch have their own sockets, so threads can share them. The checksums moved into that step too. The
caller takes every plane that no helper has begun. On an idle 32-core machine with 8 ranks, medians of three runs:

| Threads | Bandwidth at 1 and 8 MiB, MB/s | All-to-all, ms | All-reduce, ms |
| --- | --- | --- | --- |
| 1 | 1,887, 1,391 | 21.6, 171 | 4.4, 29.6 |
| 2, chosen | 2,352, 2,345 | 16.1, 123 | 4.1, 25.8 |
| 4 | 2,108, 2,117 | 18.8, 145 | 4.6, 30.0 |
| 3 that spin for 300 us | 2,761, 2,145 | 14.6, 150 | 4.3, 24.9 |

Single runs differ by a third and more. Spinning gains too little for the cores that it takes. The remaining figures are from a busy machine.

- Without offload, where the kernel runs the receive path of each packet on the sending core, more threads do help: with 1% loss a
  1 MiB message took 2,600, 1,650 and 1,400 us with 1, 2 and 4 (one run).
- With 4 ranks on 4 cores, helpers did no harm: 3.6 ms with one thread and 3.1 with four, for a 1 MiB all-to-all. A futex wait for
  the last plane in place of `sched_yield` was worse (4.1), and `SCHED_BATCH` changed nothing (3.2).
- Incasts of 8 and 512 senders, which the receiver limits, did not change beyond the noise.

## A batch for several peers

With 8 ranks the mean send was 11 KB, against TCP's 42: seven peers took turns in one batch of 64 KB a plane. A batch now grows with
its peers. One thread, two runs each:

| Peers counted | Mean send | 1 MiB all-to-all, ms | 8 MiB | 1 MiB with 1% loss and no offload |
| --- | --- | --- | --- | --- |
| 1 | 11 KB | 19.7, 20.4 | 153, 195 | 65, 67 |
| 4, chosen | 23 KB | 15.5, 16.2 | 123, 125 | **77, 80** |
| 8 | 25 KB | 12.1, 34.6 | 105, 130 | |

It costs 19% with loss, probably because a longer batch lengthens the round trips that the loss timers follow. The larger gap was without loss.

## Loss timers

With loss, a 1 MiB all-reduce of 4 ranks took 41 ms against 10 without. The reply to a query restarted the whole reorder timeout.
Waiting only an ACK delay gave 27 ms by itself, and 102 in place of 133 at 8 MiB (medians of three).

## Not built

- Fewer planes for a short burst. `SPRAY_PLANES=1` took a 64 KiB all-to-all from 547 to 350 us (TCP: 292), but a 16 MiB one from 78 to 98 ms.
- A scheduler that gives each peer a whole batch in turn would give long sends without the longer batch.
- Receiving and verifying on several threads, which is probably what a large all-to-all still needs.

## Measuring

Neither Debian nor conda-forge's mirror had the OSU benchmarks, so `bench/mpi/mpi_benchmark.cpp` repeats their patterns. It runs iterations back to back and
takes the slowest rank's time. OSU 7.4 itself, with 4 ranks on a machine at a load of 70, gave these speedups at 1 and 8 MiB (medians of three):

| | Bandwidth | All-to-all | All-reduce |
| --- | --- | --- | --- |
| No loss | 1.26, 1.56 | 0.63, 0.74 | 0.59, 1.20 |
| 1% loss | 0.82, 1.80 | 1.20, 0.95 | 1.42, 1.19 |

The first row agrees with the final table. The second is well below it; it had only 1 to 5 iterations, half the ranks and no idle cores, and
which of these matters is not known.

`osu_allreduce -c` fails with its default type, `MPI_CHAR`, on spray, TCP and shared memory alike. It passes with `--mca op ^avx`, and with integers or floats.
