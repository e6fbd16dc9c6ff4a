# Moving packets between machines

## Problem and roofline

meridian has about 1,620 windows, so 90 s allows 55 ms a round. One leaf on a one-core virtual machine
computes for 10 to 16 ms and packs about 0.35 MB, which takes 4 ms a hop at 90 MB/s; 44 messages cost
9 ms. That predicts about 35 ms. The first measurement on 256 machines was 110 to 190 ms, with the mean
owner waiting 84% of the time. The guess had been that bytes would be the limit. They are not: a round
is a maximum over thousands of messages and hundreds of machines, and the tails set it.

All figures are from one-core virtual machines whose traffic goes through tunnels. They drift by 20% or
more within minutes, and each is one run unless several are listed.

## Where the time went

Per-message timestamps on 256 machines (791,040 messages):

| Cause | Evidence |
| --- | --- |
| One connection stalls for 80 to 250 ms between two healthy machines | Latency p50 2.8 ms, p99 16 ms, p99.99 120 ms. With 7,680 messages a round, about half the rounds had one. Most retransmissions were answered by a DSACK, so the data was late, not lost: the stall is below our sockets. |
| The hypervisor withholds a core | 5 of 256 machines had about 20% or more steal time, in stalls of 50 to 170 ms. The slowest owner's window took 70 ms of wall time for 19 ms of CPU. |

## Options

| Change | Result | Kept |
| --- | --- | --- |
| Direct against grid, 603 M packets | 8 machines 96 s against 100; 16: 46 against 50; 32: 38 against 33; 64: 26 against 24; 128: 24 against 27. Full-size leaves on 64: 81 against 75 ms a round, and 80 against 64 with relays. | Direct up to 24 owners |
| Reno or Cubic in place of BBR; 4 MiB socket buffers | 59, 59 and 64 ms on 64 owners; 126 and 133 ms on 256 | No |
| Idle scheduling class for the simulation thread | 64.3 against 65.5 ms | No |
| An empty frame when data is unacknowledged for 6 to 28 ms, as a tail-loss probe | 107 to 156 ms against 143 to 153 without; the two good runs did not repeat | No |
| `TCP_QUICKACK` | 140 ms; with the probe 146 and 148 | No |
| Measured owner speeds, and no leaves or relaying on a machine with over 7% steal | Not measured alone. On 512 machines the first move took the round from about 190 to about 145 ms. The planner predicts far more than that, because it cannot see stalled connections, and new machines become contended all the time. | Yes |
| Double grid: every packet through two relays, first copy wins | meridian on 1,000 machines with separate relays: 250 to 190 ms. With the owners as relays, a full-size leaf each: 143 ms on 512 machines, where the single grid had 190 on 256 (another cluster). Against it: runs of 20 s took 19.8 s against 27.8 on 128 machines, but 22.0 against 19.6 on 256 and 24.7 against 18.5 on 512. The main job is long, so it decided. | Above 128 owners |
| Spares as separate relays | 75 to 64 ms on 64 owners. On 1,000 machines it starts at 110 ms and settles at 190, against 143 for 512 machines that relay for themselves. Its connections carry data one way only, which may be why they stall more. | Only as `relay-grid` |

The spare relays were the plan for making 1,000 machines faster than 512, and the small test agreed.
It took the large run to show the opposite. Without them, 1,000 machines still took 273 s against 258 s
for 512: choosing the better half of the machines gains less than the noise. The single grid with spare
relays had taken 416 s.

## Packing

A stripe is 64 bytes and a packet 16, about 35 bytes for a data packet with its ACKs. The XOR with the
previous stripe of the class, without zero bytes, and varint time differences give 13 to 17. The codec
was 6% of a worker's CPU time. A predictor for each connection should save another third, about 2 ms a
round, for 1 ms of cache misses; it was not built, since the rounds are bound by tails.

## What is left

An owner that stalls still stalls everyone. Running each leaf on two machines and taking the first
result would treat owners as the double grid treats connections, and 1,024 machines would be enough for
meridian. Overlapping an owner's own sends with its computing needs half-length windows and twice the
messages; on one core the network's cost is CPU time, so little would overlap.
