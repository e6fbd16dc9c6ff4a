# MPI on UDP beside tcp;ofi_rxm

The target was to be level from 1 to 64 MB, and twice as fast with 1% loss. The last section has the final tables: on one machine 8 of the 9 cells
are level, and all 9 reach twice. Up to "Measuring", this entry describes version 0.2.0, which had 5 and 6. The first measurement, with 4 ranks, had all-to-all at 0.5 to 0.6 of TCP's speed, and a 1 MiB all-reduce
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

## After bursts on one plane

Sending a peer's stripes in bursts on one plane closed most of the all-to-all's gap by itself: with 4 ranks, 5.4 to 4.1 ms at 1 MiB and 43 to 35 at 8 MiB, against TCP's 3.9 and 29 (one run, busy machine).
A profile and a trace of every send and receive then showed four more causes.

| Evidence | Change |
| --- | --- |
| 5% of a rank was one load in `decode_packet`, a failed store forwarding that seems to wait for the previous placement's cache misses. 8% was XXH3 | Prefetch a page ahead, at both ends |
| An exchange of 256 KiB took 250 us, and 58 of them were four sends of 9 us: announcement, ACK, grant, ACK | `spray_defer_acknowledgements`: the provider sees a write first, and the ACK shares the reply's offloaded send. It still acknowledges before its application sees a message, so an exit fails no send |
| A helper began its burst about 40 us late | Helpers poll with the progress thread's `SpinPolicy` |
| With 8 ranks the two directions of an exchange took turns. The later rank posts its grant and its payload together, and a burst is sorted by size, so the grant left after 88 packets | The provider posts grants first, in their own call |

Each of the first three removed by itself, before the fourth. 8 ranks on an idle machine, 1 MiB, ms, median and range of four runs:

| Build | All-to-all (TCP: 8.5) | All-reduce (TCP: 2.0) |
| --- | --- | --- |
| All three, 2 threads | 7.7 (7.4-7.8) | 2.9 (2.7-3.4) |
| No prefetch | 8.2 (7.9-8.4) | 3.1 (2.7-3.3) |
| No deferred ACK | 7.9 (7.5-8.2) | 3.1 (2.8-3.3) |
| Helpers sleep at once | 7.7 (7.3-8.0) | 2.9 (2.8-3.0) |
| Eager up to 512 KiB | 7.7 (7.3-8.0) | 3.1 (3.1-3.5) |
| 1 thread | 10.0 (9.2-10.5) | 2.7 (2.5-3.0) |
| 3 threads | 7.1 (6.8-7.2) | 3.1 (3.0-3.2) |

Of the three changes, only the prefetch is outside the noise here. With 2 ranks on a busy machine, the deferred ACK took 11 to 15% off all-reduces of 128 KiB to 1 MiB, and polling helpers 21% at 512 KiB
and nothing at 1 MiB (medians of five). Tuning with 2 ranks was the wrong guess: they stay in step, which hid the fourth cause. That change took the all-reduce of 8 ranks from 2.1 to 1.7 ms
on the busy machine (five alternating runs), and to 2.4 on the idle one.

### More threads

Without offload, the kernel's work for each packet is the limit. 8 ranks, ms, medians of four runs:

| Threads | All-to-all of 8 and 32 MiB with 1% loss (TCP: about 480 and 1,150) | 1 MiB all-reduce without loss |
| --- | --- | --- |
| 2 | 189, 741 | 2.4 |
| 3 | 149, 543 | 2.6 |
| 4 | 139, 494 | 2.8 |

So the default is half of the cores, from 2 to 4, and a batch that is not full wakes one helper for each 300 KB. With 4 ranks confined to 4 cores, 1, 2 and 4 threads are alike: 3.7 ms for a
1 MiB all-to-all and 24 to 25 for 8 MiB, against TCP's 3.4 and 27.8. Much of the lead over TCP therefore comes from idle cores. OSU with loss shows it too: 3.2 to 5.7 times TCP at a
load of 19 to 29, and 2.0 to 4.1 at 25 to 40 (with the receipt).

### The receipt

A rendezvous [needs a receipt](peer-failure.md#a-successful-send-that-was-never-received), which is one more notification and its ACK. 4 ranks on a busy machine, 1 MiB, medians of seven alternating runs whose ranges overlap:
all-reduce 1.50 to 1.74 ms, all-to-all 3.4 to 3.7, a streamed message 304 to 352 us. With loss the differences were 0 to 6% (three runs).

### Rejected or open

- Eager payloads above 8 KiB without the sender's copy, as a write before the header's: the latency of 16 KiB rose from 34 to 52 us, and no size gained. The second write probably costs a send.
- Bursts of half the size at the start of a batch, so that two threads share 128 KiB: no gain.
- Page faults from the heap copies of eager messages were suspected, but a whole run has only 2,300.
- A grant when the receive is posted would save half a round trip. `fi_cancel` would then need the peer. Not built.
- A flag by which a write permits a late ACK: the data header has no free bit.
- The 1 MiB all-reduce remains at 0.65 to 0.80. It is six dependent exchanges of 128 to 512 KiB, too short for threads to hide the control sends.
- A stream of 64 KiB messages has 0.43 on the idle machine, and 1.2 in the typical iteration on the busy one. The cause is not known.
- Two all-to-alls with loss never ended, and the harness had not recorded on which transport. Both builds had a use-after-free in the burst sender that gave a peer another's ACKs. None has hung since that fix.

## Eight machines without a launcher

mpirun needs a remote shell, which these machines lack. Debian's Open MPI 4.1 has a component for the Flux scheduler that loads any PMI-1 library,
so `bench/mpi/pmi_rendezvous.cpp` lets separately started ranks exchange addresses, and OSU runs unmodified.

A trial on other machines, with one or two runs a cell, had slower tunnels: 18 to 55 MB/s. The speedups were 0.81 to 0.92 in bandwidth, 0.81 and 1.13 in all-to-all and 1.88 and 1.55 in all-reduce, at 1 and 8 MiB.
Only the slow first iterations of the 1 MiB all-to-all repeat between the two sets. One plane and one port (0.71) or one thread (0.72) did not help. It does not appear behind a local token bucket
of 800 Mbit/s without delay (85 ms against TCP's 183), so the windows' growth under the tunnels' varying delay is the suspect.

## The tables of release 0.3.0

They were measured with `bench/mpi/mpi_comparison.py` before the work on small messages.

### One machine

As root, `bench/mpi/mpi_comparison.py` runs the traffic patterns of the OSU micro-benchmarks, and checks the data. Each rank is a network namespace with one
bridged link of MTU 1500. The collectives have 8 ranks, and an all-to-all's size is for each pair. TCP uses BBR.
The lossy links have no segmentation offload, so that a loss is one packet; that alone slows both several times.

Median and range of three alternating runs, on an otherwise idle virtual machine with 32 AMD EPYC cores. This table and that of eight machines were measured without
the [receipt](../src/host/messaging/README.md) of a rendezvous. On a busy machine it adds 9 to 16% to the times of 1 MiB without loss, and up to 6% with loss. They also precede the round trip for which the receive waits for that receipt's acknowledgement.

| Test | Size | spray | TCP | Speedup | spray, 1% loss | TCP, 1% loss | Speedup |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Latency, us | 8 B | 21.7 (21.2-23.2) | 13.8 (11.9-14.6) | 0.64 | 25.2 (23.4-25.9) | 1,927 (1,236-2,001) | 76 |
| Latency, us | 64 KiB | 64.4 (62.1-68.9) | 77.3 (58.2-81.3) | 1.20 | 208 (206-251) | 5,549 (3,737-15,316) | 27 |
| Bandwidth, MB/s | 1 KiB | 94.1 (93.0-101.0) | 91.3 (83.0-93.5) | 1.03 | 76.0 (75.4-80.0) | 8.9 (8.0-9.8) | 8.54 |
| Bandwidth, MB/s | 64 KiB | 864 (793-1,265) | 2,022 (1,650-2,140) | 0.43 | 333 (294-378) | 114 (99-121) | 2.92 |
| Bandwidth, MB/s | 1 MiB | 3,736 (3,403-3,852) | 1,956 (1,873-1,992) | 1.91 | 916 (867-934) | 265 (208-278) | 3.46 |
| Bandwidth, MB/s | 8 MiB | 3,969 (3,544-3,982) | 2,317 (2,013-2,323) | 1.71 | 941 (912-1,027) | 229 (213-281) | 4.11 |
| Bandwidth, MB/s | 64 MiB | 3,908 (3,822-4,065) | 1,885 (1,845-2,010) | 2.07 | 969 (927-1,003) | 210 (209-218) | 4.61 |
| All-to-all, us | 8 B | 219 (199-222) | 141 (117-147) | 0.64 | 300 (270-301) | 1,402 (1,250-6,040) | 4.67 |
| All-to-all, us | 64 KiB | 923 (752-1,126) | 889 (737-939) | 0.96 | 3,330 (3,016-3,572) | 72,618 (71,894-82,305) | 22 |
| All-to-all, ms | 1 MiB | 7.4 (7.2-7.6) | 8.1 (8.0-8.2) | 1.09 | 23.0 (23.0-23.1) | 142 (116-239) | 6.18 |
| All-to-all, ms | 8 MiB | 44.2 (44.0-48.4) | 62.1 (60.6-66.9) | 1.41 | 133 (125-139) | 435 (427-533) | 3.28 |
| All-to-all, ms | 64 MiB | 335 (316-359) | 448 (432-449) | 1.34 | 983 (936-1,080) | 2,162 (2,028-2,273) | 2.20 |
| All-reduce, us | 8 B | 134 (113-140) | 77.3 (77.2-79.7) | 0.58 | 148 (145-181) | 2,721 (1,105-4,206) | 18 |
| All-reduce, us | 64 KiB | 424 (416-453) | 421 (400-425) | 0.99 | 959 (957-1,185) | 34,391 (32,336-64,824) | 36 |
| All-reduce, ms | 1 MiB | 2.4 (2.4-2.4) | 1.9 (1.8-2.2) | 0.80 | 9.6 (9.4-11.0) | 102 (84-136) | 11 |
| All-reduce, ms | 8 MiB | 16.5 (15.0-17.1) | 21.4 (20.6-21.9) | 1.29 | 40.0 (38.1-59.4) | 355 (189-542) | 8.88 |
| All-reduce, ms | 64 MiB | 157 (155-173) | 199 (189-202) | 1.26 | 309 (284-403) | 1,482 (1,150-1,731) | 4.80 |

`--osu DIRECTORY` runs the OSU programs themselves. These are the speedups with OSU 7.4, the receipt and `--ranks 4`, and `--osu-mib 128` with loss: medians of three alternating runs
on the same kind of machine, at a load of 8 to 13 without loss and 25 to 40 with it.

| Test | 1 MiB | 8 MiB | 64 MiB | 1 MiB, 1% loss | 8 MiB, 1% loss | 64 MiB, 1% loss |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `osu_bw` | 2.10 | 2.77 | 3.02 | 2.19 | 3.33 | 2.34 |
| `osu_alltoall` | 1.27 | 1.88 | 1.99 | 2.63 | 2.27 | 2.00 |
| `osu_allreduce` | 0.65 | 1.72 | 1.32 | 3.63 | 4.13 | 3.75 |

The processor is the limit. spray computes a checksum at both ends, and copies each byte once more than TCP. Each announcement, grant, receipt and ACK costs a send of about 9 us,
unless two share one.

### Eight machines

Each machine runs one rank with the command below. The ranks exchange their addresses through rank 0, on unauthenticated TCP ports from 7600, and need neither
mpirun nor a remote shell. This works with Open MPI 4.

```sh
bench/mpi/mpi_comparison.py --rendezvous RANK_0_HOST --rank RANK --interface eth0 --osu DIRECTORY --osu-mib 64
```

OSU 7.4 on virtual machines with 4 cores; median and range of three alternating runs, with `--osu-mib 8` below 1 MiB. The links are tunnels of MTU 1500 that use the machines' own
cores. They limit both transports, and their speed varies between runs, as do the processors.

| Test | Size | spray | TCP | Speedup |
| --- | ---: | ---: | ---: | ---: |
| Latency, us | 8 B | 692 (685-693) | 663 (642-687) | 0.96 |
| Latency, us | 64 KiB | 1,360 (1,340-1,368) | 2,616 (2,579-2,984) | 1.92 |
| Bandwidth, MB/s | 8 B | 0.2 (0.2-0.3) | 0.3 (0.3-0.3) | 0.82 |
| Bandwidth, MB/s | 64 KiB | 129 (126-144) | 132 (60-135) | 0.98 |
| Bandwidth, MB/s | 1 MiB | 167 (111-185) | 121 (111-149) | 1.37 |
| Bandwidth, MB/s | 8 MiB | 133 (101-137) | 133 (130-160) | 0.99 |
| Bandwidth, MB/s | 64 MiB | 151 (139-179) | 133 (124-142) | 1.13 |
| All-to-all, ms | 8 B | 3.0 (2.7-3.3) | 2.1 (1.6-2.1) | 0.68 |
| All-to-all, ms | 64 KiB | 7.0 (6.7-7.2) | 9.6 (9.0-9.9) | 1.38 |
| All-to-all, ms | 1 MiB | 170 (139-204) | 103 (97-123) | 0.60 |
| All-to-all, ms | 8 MiB | 779 (609-807) | 788 (731-807) | 1.01 |
| All-to-all, ms | 64 MiB | 5,049 (4,509-5,659) | 5,762 (5,002-6,150) | 1.14 |
| All-reduce, ms | 8 B | 3.1 (3.0-3.2) | 2.9 (2.7-3.0) | 0.96 |
| All-reduce, ms | 64 KiB | 11.0 (10.5-11.4) | 12.9 (11.9-13.3) | 1.17 |
| All-reduce, ms | 1 MiB | 108 (98-121) | 114 (88-134) | 1.05 |
| All-reduce, ms | 8 MiB | 520 (513-1,092) | 544 (449-832) | 1.05 |
| All-reduce, ms | 64 MiB | 5,835 (3,461-6,000) | 4,453 (3,420-5,866) | 0.76 |

A run of 64 MiB times one iteration, and one of the 1 MiB all-to-all nine. With 57 iterations, that speedup is 0.94 (two runs).
Where the link alone is the limit, the ceiling is 0.96: a packet carries 1,392 bytes, and TCP's 1,448.
