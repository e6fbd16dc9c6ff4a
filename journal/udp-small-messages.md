# Small messages and receiving threads on UDP

## Problem

Beside Open MPI's own TCP and UCX's, 64 B took 17 us against 6.3 to 8, and a stream of 64 KiB messages 66 us against 39. A core posted under a million small writes a second,
and one thread received. [docs/udp.md](../docs/udp.md#performance) has the final figures. The others here are from a machine at a load of 20 to 60, unless they say "idle".

## Latency

Bare sockets, one way, us; medians of three runs:

| TCP | UDP | + `recvmmsg` of 4 | + offload for two datagrams | + `poll` of 8 sockets | + that and a yield | + a separate ACK |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 5.4 | 5.2 | 5.9 | 5.5 | 6.8 | 8.0 | 10.9 |

So the ACK now precedes a small reply in its datagram, a poll reads one message from the predicted plane, and a short wait has no yield. Together: `spray perf` 15.5 to 8.2 us. They were not timed singly in the product.
epoll was at most 0.9 us faster than `poll`, and connected sockets not measurably.

MPI gained nothing from that (18 to 23 us before and after), because the provider sent the ACK before it returned a message, so that an exit fails no send. It still does, except for an unreported send under `mpirun`,
where an exit without a close ends the job anyway: 14.5 us. Open MPI polls once more before it replies. Skipping that system call, and a full poll each 20 us in place of 10: 13.9 to 10.9.

What remains is 2 to 5 us from `recvmmsg` to `sendmmsg`, through Open MPI, the provider and the transport. Its profile is flat, and even empty functions show, which suggests cache misses after each system call.

**Wrong guess: a delayed yield costs nothing.** After a loss both ends sleep, and often wake on one core. Each hop then spun for 15 us: a median of 31 us with 1% loss, against 22 before all changes.
A yield that has run another thread now makes the next one immediate. Both ends on one core take 13.6 us, against 17.6 before.

## Small writes

| Design | Verdict |
| --- | --- |
| Several data packets in a datagram | Not built. The transport's own work for a write and its ACK exceeds the 100 ns that the target allows |
| Join writes that are adjacent in the region | Not built. It serves neither scattered writes nor immediates |
| A pack as one write over its covering range | Not built. Scattered writes would all seem to overlap, and go one pack to a round trip |
| Hold a pack that arrives early | Not built. It would be reported as lost, or be acknowledged and then revoked before its placement |
| **Place a pack on arrival, and again after any earlier packet** | 0.72 to 6.6 million writes a second. The transport is unchanged |

A rejection for bounds does not name the write, so the sender posts that pack's writes again singly. A write that is not packed waits in the driver if it overlaps a pack.

Single posts reached 0.025 million a second, since each woke the receiver. Holding them gave 0.3 to 3.3 million: in the slow runs the progress thread and the poster took turns at the lock.
With a stream of posts counted as polling it is 2.6 to 3.0.

## The 64 KiB stream

| Step | us, median |
| --- | --- |
| Held posts, gap of 10 us and hold of 50 | 42 to 74; no gain |
| Rings of 2 MiB, and no joining of records beyond 32 KiB | 28 to 103, against 41 to 48: noise. Kept, since a trace showed the sender waiting for credit after three messages |
| Gap of 30 us and hold of 100: the copy of a message to its staging buffer had ended each hold | 42.2 to 37.7 (eight runs; Open MPI's TCP 39.0) |

## Second pass: where the time goes

A preloaded library recorded each `recvmmsg`, `sendmmsg` and `poll` of two MPI ranks, and `perf` samples were assigned to the intervals between them.
Unless they say "idle", the figures are from a Xeon at 2.1 GHz and a load of 35 to 85, with the ranks at `nice -15`. They are medians of 3 to 7 alternating runs, in us.

### One hop of 64 B

| Part | Before | After |
| --- | ---: | ---: |
| `sendmmsg`, until the datagram is readable | 3.8 | 3.7 |
| The `recvmmsg` that returns it | 1.5 | 1.5 |
| From there to the reply's `sendmmsg` | 6.6 | 4.4 |
| One way, without the tracing (UCX: 5.9, Open MPI's TCP: 7.1) | 11.3 | 9.3 |

The limit is the two system calls, which are nearly all of UCX's time. Three changes were timed only together; the parts are the profile's.

- The ACK that arrives with a request, its send completion and the provider's frees took about 1 us. They now follow the reply. If the reply has to wait for that ACK, as an overlapping write does, it leaves in the same post.
- Open MPI polls once more before it replies. That poll skipped its system call only within 3 us of the arrival, which this slower processor always missed. The first poll after a deferral now skips it, whatever the time: about 1 us.
- An idle poll reads the clock once in place of four times: 0.3 us.

What remains is flat: the transport 1.2 us, the driver 1.4, the provider 0.7, locks and `malloc` 0.4, the clock 0.3 and Open MPI 0.3. No function but the flattened `run_due_events` (0.5) has over 0.12.
The aim of 1.3 times UCX leaves 2.4 us for all of it on this processor.

### The stream of 64 KiB

For each message, one sending thread spends 16 us in the kernel, 4.5 on checksums and about 9 in the transport, the driver and the provider. The receiver spends 8 in the kernel, 5 on checksums, 11 in the transport and its placement, and about 5 on the copy from the ring.
So about 30 us is the limit without helpers, which is TCP's time. The sender also copied each message to a staging buffer, 8 us, and those cold buffers slowed the kernel's copy.

| Design | 64 KiB | 128 KiB | Idle EPYC: 64 and 128 KiB |
| --- | ---: | ---: | ---: |
| Staged copy | 59 to 64 | 127 to 147 | 38.5, 79 |
| Rendezvous above 32 KiB behind another such send (not kept) | 43 | 71 | 26.9, 46 |
| The same, with receiving threads for short writes too | 44 | 83 | 23.4, 34 |
| The same, and rounds of 100 KB a plane | 42 | 68 | 20.1, 34 |
| **Eager from the caller's buffer, behind a write of the header** | 44 | 76 | |
| Open MPI's TCP | 29 to 33 | 40 to 49 | 27.4, 35 |

- The rendezvous was the obvious step, and an existing test showed its price: a program that waits for many `MPI_Isend` of that size before its peer posts the receives works today, and would hang. It also has a gap of 600 us at the start of each window of 64, for announcements, registrations and grants.
- The separate header costs a lone message of 64 KiB up to 4 us of 56, since its packet needs another message in `sendmmsg`.
- With the chosen design, neither shorter rounds nor receiving threads for short writes gained anything in three noisy runs on the EPYC, so both stay. Rings of 8 MiB gave the staged copy 53 us in place of 59.
- A receiver that is a megabyte behind draws hundreds of queries, about a tenth of its time. The sender could hold them while ACKs arrive; that was not tried.
- On a busy machine helpers gain nothing: the kernel wakes them on the caller's core.

The final build, on the same Xeon at a load of 16 to 24, takes 7.2 us for 64 B (1.29 times UCX; 1.29 at a load of 80 too) and 30.5 for the stream (1.17 times Open MPI's TCP).
What stands in the way of a level stream is the one receiving thread: a checksum, the transport's work and two more copies than TCP for each packet.

### The simulator's profile slowed UDP

`make build` compiles the transport with a profile of simulations, in which every branch of UDP is cold. Development builds have no profile, which hid it.

| libspray | 64 B, three sets | 64 KiB stream, two sets |
| --- | ---: | ---: |
| Without a profile | 9.9, 8.4, 10.7 | 40, 44 |
| With it | 11.4, 9.7, 12.0 | 50, 60 |
| With it, and its own copy of the transport | -, -, 11.4 | -, 43 |

That copy takes 17 s to compile. `spray perf` is part of the simulator's executable, and still has the profiled one.

## Receiving threads

Each thread reads a plane, verifies the checksums and copies the payloads. Only the transport runs under a lock. Idle machine, MB/s, medians of six steps:

| Variant | 1 sender | 8 | 512 | MPI stream of 1 MiB, us |
| --- | ---: | ---: | ---: | ---: |
| One thread | 2,590 | 2,440 | 1,870 | |
| Threads whenever the receiver is behind | 4,340 | 3,330 | 2,960 | |
| On another machine: none for 1 MiB after any receive completion, or after a slow round | 4,890 | | 2,710 | 364 |
| **The same, but only after the completion of a shorter write** | 4,760 | | 3,630 | 202 |

The second row took the 64 KiB stream from 44 to 61 us, probably because the application then copies from other cores' caches. The third row's remedy was too broad: an incast has a completion in nearly every round.
Sharing an incast's ACK sends among the awake helpers gained nothing (2,830 against 2,660, with overlapping ranges). On an overloaded machine the threads neither gain nor lose beyond the noise.

## Tail parity does not pay

One-way latency of `spray perf` on an idle machine, without offload; mean and 99th percentile in us, medians of three runs:

| Write | No loss | 1% loss | The most that parity could save |
| --- | ---: | ---: | ---: |
| 64 B | 8.0, 17 | 12.9, 120 | 4.9 |
| 16 KiB | 39, 73 | 55, 119 | 16 |
| 128 KiB | 178, 259 | 233, 617 | 55 |
| 1 MiB | 1,628, 2,414 | 2,086, 3,515 | 458 |

It was not built: the savings are bounds, and the costs estimates. The fabric sends rows while its ports would idle, but a host's limit is its processor, and a row costs what a packet costs: 2 to 5 us here.
For 64 B that equals the saving, on every write. Eight rows and their XORs cost a 128 KiB write about half of its 55 us, also without loss, and most of a 1 MiB write's losses are not in its tail.
Parity would pay over a long round trip, where a repair costs milliseconds. That case was not measured.

## Earlier figures

Before these changes, from `bench/udp/udp_comparison.py`: two network namespaces joined by four veth pairs, with two cores for each end, on a busy machine. TCP (BBR) and libfabric's `udp;ofi_rxd` use one link.
MiB/s, median and range of three alternating runs. Each call posts one write, unless the title says otherwise.

*MTU 1500*

| Bytes | `spray perf` | spray provider | TCP | rxd | perf / TCP | perf / rxd |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 64 | 7 (6-8) | 8 (7-9) | 8 (8-9) | 7 (6-8) | 0.81 | 0.97 |
| 1,024 | 110 (105-126) | 92 (84-129) | 123 (110-129) | 102 (98-108) | 0.89 | 1.08 |
| 16,384 | 1,019 (918-1,177) | 1,229 (1,129-1,271) | 1,187 (1,128-1,449) | 184 (176-214) | 0.86 | 5.53 |
| 262,144 | 2,721 (2,568-3,570) | 3,226 (2,896-3,543) | 2,753 (2,692-2,976) | 209 (184-222) | 0.99 | 13.00 |
| 1,048,576 | 4,322 (2,903-4,322) | 3,978 (3,421-4,831) | 2,731 (2,038-2,875) | 198 (192-214) | 1.58 | 21.86 |
| 8,388,608 | 3,934 (3,666-4,993) | 2,655 (2,137-2,932) | 1,559 (1,086-1,594) | 165 (156-173) | 2.52 | 23.86 |
| 67,108,864 | 3,764 (2,361-3,775) | 1,915 (1,477-2,245) | 1,032 (982-1,150) | 135 (118-155) | 3.65 | 27.94 |

64 B latency in us, median / p99: spray 15.4 / 45.8; TCP 7.0 / 13.2.

*MTU 1500, 256 writes in a call*

| Bytes | `spray perf` | spray provider | TCP | rxd | perf / TCP | perf / rxd |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 64 | 71 (69-75) | not run | 1,477 (1,354-1,898) | not run | 0.05 | - |
| 1,024 | 1,048 (831-1,104) | not run | 2,930 (2,265-4,994) | not run | 0.36 | - |
| 16,384 | 2,973 (2,723-3,650) | not run | 1,502 (1,392-1,806) | not run | 1.98 | - |

64 B latency in us, median / p99: spray 14.2 / 40.2; TCP 5.0 / 8.5.

*MTU 9000*

| Bytes | `spray perf` | spray provider | TCP | rxd | perf / TCP | perf / rxd |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1,048,576 | 6,030 (4,301-6,279) | 5,366 (4,531-6,130) | 2,120 (1,974-2,489) | 215 (185-218) | 2.84 | 28.07 |
| 67,108,864 | 4,800 (4,080-4,941) | 2,574 (1,832-2,707) | 1,043 (1,005-1,236) | 128 (123-138) | 4.60 | 37.56 |

64 B latency in us, median / p99: spray 16.1 / 49.4; TCP 5.8 / 12.9.

*MTU 1500, no offload*

| Bytes | `spray perf` | spray provider | TCP | rxd | perf / TCP | perf / rxd |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1,048,576 | 791 (742-872) | 714 (595-733) | 519 (435-529) | 172 (159-191) | 1.53 | 4.60 |
| 67,108,864 | 727 (702-839) | 524 (295-524) | 419 (397-533) | 135 (121-136) | 1.74 | 5.39 |

64 B latency in us, median / p99: spray 17.8 / 50.6; TCP 8.2 / 13.5.

*MTU 1500, no offload, 2% loss on every link*

| Bytes | `spray perf` | spray provider | TCP | rxd | perf / TCP | perf / rxd |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1,048,576 | 738 (198-780) | 595 (373-651) | 206 (200-278) | 50 (48-57) | 3.59 | 14.71 |
| 67,108,864 | 400 (335-599) | 369 (311-534) | 215 (196-230) | 27 (25-32) | 1.86 | 14.87 |

64 B latency in us, median / p99: spray 17.5 / 156.1; TCP 8.2 / 105,774.6.

The incast on one receiving thread, MB/s:

| Senders | spray, idle machine | Of one sender's | TCP, alternating | spray beside 64 busy loops | Of one sender's |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 3,596 (3,380-3,921) | | 2,283 (1,857-2,365) | 741 (545-1,098) | |
| 8 | 2,955 (2,307-3,230) | 82% | 5,016 (3,180-5,344) | 918 (701-1,147) | 124% |
| 512 | 2,614 (1,579-2,884) | 73% | 1,572 (1,101-2,109) | 636 (551-712) | 86% |
| 4,000 | 1,644 (781-2,116) | 46% | | | |
| 4,000, all on 4 cores | 815 (641-1,084) | | | | |
