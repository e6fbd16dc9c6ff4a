# Taking the exchange off the slowest owner

## Problem and outcome

The main job took 123 to 131 s on 512 one-core virtual machines. It now takes 98 to 99 s there (target 70), and 73 to 84 s on 1,000 (target 60).
Both targets are missed. The summary's speed-up and the profile-guided build are part of that gain. Unless several are listed, each figure is one run, and the
machines drift by 10% or more.

## Roofline

60 s less 8 s outside the rounds allow 33 ms for each of 1,584 rounds. A leaf needs 8 ms of CPU time, and the slowest of 128 to 256 leaves 13 to 15 ms,
because one machine's speed changes by 2x from round to round. A hop takes 1.3 ms when idle and 3 ms under load. The floor is thus about 23 ms, and the quiet
stretches of a run with 256 owners reach it. The rest is the tail.

A synthetic exchange on 64 machines, with the 21 messages of a cube of 512. Mean ms a round, and the machine's busy time:

| Variant | No computing | 9 ms of computing |
| --- | --- | --- |
| 25 kB messages, immediate ACKs, as released | 15.5, busy 8.5 | 28.6 |
| 100 B messages, immediate ACKs | 13.5, busy 6.4 | |
| 25 kB, delayed ACKs | 11.7, busy 5.7 | 25.8 |
| 25 kB, UDP | 13.8, busy 6.2 | 27.1 |
| Five hops, 13 messages of 50 kB, delayed ACKs | | 34.8 |
| Nine hops, 9 messages of 100 kB, delayed ACKs | | 49.5 |

So ACKs cost more than bytes, and a hop more than the messages that it saves. `SCHED_FIFO`, `SCHED_BATCH` and Cubic changed nothing.

I then traced each round's critical path, by following the last message of each hop backwards. On 250 owners of a cube it was 14.5 ms of the last owner's CPU time,
14.4 ms in which that owner waited for its own core, and 15.5 ms of hops. The last owner receives all its 21 messages while it computes.

## Options

256 machines, a full-size leaf for each owner, 16 to 20 s from the start, no checkpoints. Mean and median ms a round:

| Owners | Variant | Mean | Median | Kept |
| --- | --- | --- | --- | --- |
| 250 | Cube, immediate ACKs | 48.1 | 41 | |
| 252 | Cube, the kernel's default ACKs | 45.0 | 41 | |
| 249 | Dragonfly whose relays are the least busy owners, default ACKs | 38.5 | 34 | Yes |
| 252 | ... with delayed ACKs forced | 39.4 | 34 | |
| 248 | ... and relays for half the owners, not three quarters | 39.3 | 35 | No |
| 251 | ... three quarters, and `SCHED_IDLE` for the simulation | 37.9 | 33 | No: within the drift |
| 128 | Cube on the better half of the machines | 31.5 | 28 | |
| 128 | Dragonfly with 95 dedicated relays, default ACKs | 32.4 | 28 | |
| 128 | ... with delayed ACKs forced | 28.6 | 25 | Yes |
| 128 | ... with 64 relays; with 42 | 28.5; 31.5 | 25; 27 | No |

With dedicated relays the last owner waits 2.2 ms for its core instead of 7.5. The earlier separate relays ([cluster-routing.md](cluster-routing.md)) had one-way
connections. Every link of a dragonfly carries one message each way in a round, so the ACKs ride on them.

A dedicated relay is a rank without leaves and without a simulation thread. The message log recovers it as it does an owner.

## Stalled links without ACKs

The sender used to detect a stall by its unacknowledged bytes. cluster-routing.md rejected requests by the receiver, because a late sender would draw hundreds. A witness
solves that: another target of the same sender passes a request on only if its own message has arrived.

The first version asked after 10, 25 and 47 ms. With 256 owners and 192 relays on 512 machines, long hops then cost 9 ms of a mean round of 34. A link stalls in both directions for
several rounds, and stalls came in waves every 240 rounds. Their cause was not found. So both ends now keep sending copies for 300 ms, and requests repeat every 6 ms.

That change was not measured alone, and may not be a gain. The main job on 512 machines took 51 ms a round before it and 57 after, on another cluster and beside a sweep.
A run on 743 machines had 1,078 requests and 55 requested copies a round, where the earlier one on 512 had 279 and 9. Compare 6 and 10 ms first.

## Slow machines

Two of 64 relays, with 11% steal time, added 2.8 ms to the mean round. A move of leaves costs a rollback, but a replay beside the slow worker stops nobody.
A run on 1,000 machines hands over 26 to 43 ranks; on 512 a handover took 0.4 to 1.5 s. The gain was not measured alone. On 512 machines the spares are mostly the slow ones,
and some ranks moved three times.

## Packing

The codec was 13 of a worker's 69 points of CPU time. Fields of fixed width in one word, and one width for a stripe's member delays, on recorded batches,
three alternating runs on a busy machine:

| | Bytes a stripe | Packing, ns | Unpacking, ns |
| --- | --- | --- | --- |
| Exp-Golomb for each field | 19.6 | 159, 148, 108 | 116, 107, 80 |
| Fixed widths | 18.7 | 110, 98, 102 | 75, 70, 74 |

AVX2 and BMI2 gave nothing. Late in the run half the member delays are off the grid of header times, which costs 13 bits each. Completion messages are now sent as differences too;
that was not measured.

## Checkpoints

One run on 743 machines rotated four variants. The time that a checkpoint added to the next 18 rounds, median of five or six:

| The owner's disk only | Its disk and one peer's (kept) | The same at nice 19 | Two peers' disks |
| --- | --- | --- | --- |
| 0.13 s | 0.41 s | 0.48 s | 0.80 s |

I had suspected the disk. It is the transfer, which is now 5% of a run. Pacing it failed in the cube, and was not tried with dedicated relays.

## What is left on 1,000 machines

- 12 to 16 s outside the rounds. In the coordinator's last 17 s on 743 machines, the tunnel took more of its core than spray did. It receives all rows at the end, and
  progress reports and keepalives continue while it writes.
- The last 30 rounds of traffic, in which most writes complete, take over 100 ms each.
- Overlap was not built. Half windows double the messages, which are the dearer part.
