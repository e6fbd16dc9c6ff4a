# Changes of structure for speed

**Problem.** The main job should run 1.3 times as fast as at 9f93114, by changes of structure: four passes of tuning had left a
flat profile ([engine-speed-fourth-pass.md](engine-speed-fourth-pass.md)). **The target is missed.** No exact change of
structure that was tried paid, and the new transport and measurements added more work than was removed.

## How it was measured

- **Variants inside one run.** One binary held every variant, and the full main job switched between them on 32 vCPUs of a
  Zen 3. Switching by window was useless on a busy host, with errors of 5%. Switching by leaf and window, with the median
  of 10,240 leaf rounds for each variant, repeated within 0.15%. It can understate a gain by half, if the other hardware
  thread takes what a variant saves.
- **One leaf, replayed.** The batches into one leaf of the main job with 1,024 hosts were recorded, and the leaf ran alone
  under callgrind. Counts are for one data packet in windows 110 to 119, with AVX2 and a simulated cache of 1 MiB.

At 9f93114 the time went to ports and sorting (23%), the transport's work for each stripe (22%), delivery and
measurement (19%), prefetching NIC state (16%), the exchange (11%) and NIC ports (6%).

## Tried and dropped

| Option | Result |
| --- | --- |
| One run of each NIC and of the downlinks a window. An inexact prototype, which delayed local packets by half a window, as an upper bound | 126.4 to 115.9 and 106.7 to 96.9 ms a window: 8 to 9% |
| A cursor for each stripe: its pending ACK and its buffer are looked up and checked once, not for each member | 1,349 to 1,314 instructions with BMI2, and 0.05% of the time |
| The same with the counters of the pace and evidence measurements, under the new transport | 29 of 1,586 instructions; not timed. Stripes now span intervals, so a cursor was opened 2.4 times for each |
| The delivery loop compiled for AVX2 and BMI2 | 0.2% slower |
| Inbound headers with ordinary stores; no prefetch of congestion windows | -1 to 3% slower, within the noise |
| No prefetch of the NIC object; no NIC prefetcher | 3 to 9%, and 37%, slower. Only 7% of all missed lines are prefetched and not used |
| Every interval in the same order of blocks | 0.5% slower, so little of a leaf survives in the cache from one half window to the next |

An exact version of the first row would run NICs that have connections inside their leaf as one group. It also needs the
transport to announce, half a window ahead, every other packet to its own leaf. Loss reports to an arbiter follow from an arriving ACK
at once, so they would have to wait, and a link's retirement with them. That changes the protocol for the simulator's sake, for under 9%.

## Estimated and not built

Each estimate is a count of instructions on paper, against 1,349.

| Option | Estimate |
| --- | --- |
| A stripe as one vector of 8 times through every stage | 20% with ideal hardware. Unequal cables put its members windows apart, so it would split at every horizon, and the present engine would stay beside it |
| The same port of 8 planes in the words of a vector | 6 to 9%: transposing in and out takes most of the gain |
| Members collected by the engine, and placed in one call | 8% for an all-to-all, and a loss for a ring, whose stripes interleave on one connection |
| `VectorPort` for AVX2 | 3%, with a gather for the ECN marks |
| The downlinks once a window, repeating the ports that get a local packet | 2%, and a loss on small fabrics |

## What the new code added

| Code | Instructions | Missed lines |
| --- | --- | --- |
| The transport of 9f93114, with the hardware model | 1,349 | 8.7 |
| With the pace measurement and route weights | 1,418 | 8.9 |
| With the new scheduler and congestion control | 1,505 | 10.5 |
| With the evidence for suspects.csv, and the changes below | 1,562 | 10.5 |
| 186f423, after further changes to the transport | 1,488 | 9.1 |

In the third row a connection's state is in three arrays, so a turn or an ACK loads 3 to 4 lines instead of 2, and a NIC receives
members of 12 stripes in an interval instead of 8.

| Kept | Instructions |
| --- | --- |
| Senders expire in a scan of the values, without hashing their ids | 8 |
| Empty queues of path events and route observations are tested without a call; one unrolled loop counts a stripe's sent members | About 27 |
| The sorter sums four buckets at a time | 7, and 0.2% of the time |
| The placement check and the recorder are always inlined | None in the replay, where they were inlined already |

## The result

| On a Zen 3 | 9f93114 | 186f423 | 186f423, typical hardware |
| --- | --- | --- | --- |
| Main job, one run | 372 s, 31.8 GiB | 337 s, 36.8 GiB | 289 s, 42.6 GiB, slowdown 1.016 |
| Each vCPU's mean wait for the host, at most | 141 s | 61 s | 0.1 s |
| 4,096 hosts and a quarter of the sizes, in turns; the first pair on a busy host | 36.8, 16.5, 15.5 s | 26.2, 15.9, 17.7 s | |

The waits make the first row useless for a ratio. By the instructions and the quiet slices, the program is about 5 to 10% slower than
9f93114. Typical hardware misses its limit of 40 GiB. The 5 GiB that ideal hardware gained were not traced, and the
memory estimate was not fitted again: heavy loss takes four times the prediction. [engine-memory.md](engine-memory.md) and
[profile-guided-build.md](profile-guided-build.md) continue from here.

## The wrong guesses

- **A test program is compiled like the product.** The replay had inlined functions that `spray` called for each packet, which took
  2.9% of its samples, probably because the larger program exhausts GCC's budget for inlining.
- **A cursor would save 100 instructions.** Most of a member's 225 are the updates themselves, and spills.
- **AVX-512 is worth 20%.** One pair of runs said so; the other hardware thread had been busy in one of them.
