# Simulation speed, second pass

**Problem.** The main job took 376 s and 41.6 GiB against a target of 240 s and 40 GiB, with a flat profile
([engine-speed.md](engine-speed.md)). A log of every 50 windows showed what the slices had hidden: the cost
rose from 255 to 400 ns a packet as control packets rose from 0.12 to 0.32 for each data packet, and the last
50 windows added 9 GiB.

**The largest gain was not in the engine.** An ACK delay that follows the skew between the planes
([loss-detection.md](loss-detection.md)) keeps control packets at 0.14. By the log above that is worth about
30%. Everything below is worth about 15 to 20% together.

## How it was measured

Two runs of one binary differed by 30%, and two cores at the same moment by 15%. What worked: both binaries
on the same 16 cores, taking turns window by window through a shared counter. Two copies of one binary then
agree within 2%. Instruction counts are cachegrind's, as the difference of two run lengths, on the AVX2 or
baseline path. "Zen 5" is 16 threads on a loaded machine with AVX-512; "Zen 3" is 32 threads of an idle one
without it. Gains of 2% or less are within the noise.

## The wrong guesses

| Guess | Measured |
| --- | --- |
| The timing machine is like the development machine | It is a Zen 3 without AVX-512, and its 32 vCPUs have half the ALU rate of one. The vector code, written first, does nothing there; a failed `-march=native` build gave that away |
| A prefetch is carried out | In a burst of 32 or more consecutive lines, part are dropped: reading them afterwards took 25 to 37 ns a line instead of 5 |
| So spread all prefetches over the work | 10% slower or more on Zen 5. A prefetch to a new page waits for its page walk, and walks overlap only in a burst. Only consecutive lines should be spread |
| Vector ports would cut the fabric's time to a third | 5% of the total. With 12 packets a port, one mispredicted branch exposes the whole chain of latencies, and 200 scalar instructions surround each port |
| Time follows instructions | 8% fewer instructions, all in delivery and sending, gave 1.5% on Zen 5 |
| Dependent stores slow the scatter loops | 0.8 ns a packet in isolation, with or without ranks computed beforehand. Only the outbox's count was slow (3.5 ns), because a store's address depended on each loaded count |
| A prefix maximum over 16 words needs 4 steps | The port's idle time is a 17th term. The last word missed it, and only a comparison with the scalar port found that |

## Each change by itself

| Change | Gain |
| --- | --- |
| Waiting packets are kept by lane and copied in blocks, not counted and scattered again | None by itself; the sorting networks need it |
| AVX-512 sorting networks and `VectorPort` | Zen 5: 298 to 280 ns a packet; 253 to 238 later |
| `try_place_member` with a cheaper coverage hash and unrolled plane loops | About 150 instructions fewer; 1.5% on Zen 5. With the exchange changes, 4 to 5% on Zen 3 |
| The next plane's queues are loaded 8 lines a port | Zen 5: 258 to 252 ns. Zen 3: within the noise |
| Both lanes of a port listed together, pointers kept in registers, a shorter scalar port loop | 467 to 383 instructions in the fabric; 1 to 2% on Zen 5 |
| Inbound batches loaded two ahead; non-temporal stores of headers | Zen 5: 287 to 280 ns. The stores alone: 1 to 2% on Zen 3. They slowed a 512-to-1 incast, so only large leaves use them |
| The outbox counts first and lists its stripes by a scan | Zen 5: 252 to 246 ns |
| Hash tables with the values apart from the keys | 1 GiB less. `open_connection` fell to a third, and the prefetcher rose by as much |
| Lane copies and the scalar loops compiled for AVX2 too | 1,273 to 1,233 instructions; the time is within the noise |
| A NIC's object is loaded one line for each packet of an earlier NIC | Zen 3: 316 to 306 ns, lower in six runs of six. Zen 5: 1% |
| Buffers grow by an eighth, pools by a half; the list of completions is freed after a burst | 39.1 to 37.8 GiB |
| No vector code or prefetcher for runs under 16 packets; label caches prefetched | Not measurable on a loaded machine. Both removed entries from the profiles of incast and entropy labels |

## Tried and dropped

| Option | Result |
| --- | --- |
| Profile-guided optimization | 1,287 to 1,215 instructions, 0 to 2% of the time, for a second build |
| AVX2 and BMI for the whole program | 1,287 to 1,267 instructions, 1% |
| The NIC prefetcher's levels spread over five points of a task | 2% slower |
| The NIC object prefetched twice, or in two halves | Nothing |
| The outbox's packets prefetched during the uplinks | 1% on Zen 5, 1.5% slower on Zen 3 |
| The outbox's packets staged and written with non-temporal stores | Nothing |
| A quarter of the time buckets; half the prefetched stripe records | Nothing on Zen 3 |

## Considered and not built

- **A stripe as one vector of 8 times through every stage.** About 100 instructions a packet for the fabric
  instead of 380, and half its memory traffic. But the planes are microseconds apart, so every horizon splits
  many stripes, and entropy labels, ACKs and one-plane NICs would still need the present engine beside it.
- **A port in each word of a vector**, with queues kept transposed. Estimated at 400 operations a port against
  830, or about 13% of the time, for a second format of the saved state.
- **Placing a stripe's members in one batch.** About 80 instructions, but every reader of a connection would
  have to flush the batch first.

## The result

Three runs of the main job took 201 to 225 s on one Zen 3 machine, and three more 248 to 273 s on another whose
host was busier, in 37.9 GiB at most. So 240 s was met on the first and missed on the second. The code differed
between them only in the transport's loss handling, but the two versions were not run on one machine. 16 threads
gave 12.1 and 9.7 times the rate of one. The incast is 13% slower than at the `baseline` tag.

## What was left

[engine-speed-third-pass.md](engine-speed-third-pass.md) continues from here.

On the Zen 3, a scenario that fits in the cache cost 290 ns a packet on each of 32 threads when the main job
cost 370. So cores set most of the time and memory the rest, and the goal of 120 s needs both halved. The peak memory is still set by
the step's last windows: a fault leaves nearly every write with a short last stripe, and each of those has
its own header, record and ACK (about 7 GiB). Heavy loss was profiled and not changed: its time is the loss
draw and `GeneralPort` on every hop, and the draws are part of the results.
