# Moving packets between machines

## Problem and roofline

meridian has about 1,620 windows, so 90 s allows 55 ms a round. One leaf on a one-core virtual machine
computes for 10 to 16 ms and packs about 0.35 MB, which takes 4 ms a hop at 90 MB/s; 44 messages cost
9 ms. That predicts about 35 ms. The first measurement on 256 machines was 110 to 190 ms, with the mean
owner waiting 84% of the time. The guess had been that bytes would be the limit. They are not: a round
is a maximum over thousands of messages and hundreds of machines, and the tails set it.

All figures are from one-core virtual machines whose traffic goes through tunnels. They drift by 20% or
more within minutes, and each is one run unless several are listed.

The first half of this entry is the first attempt, which took 258 s on 512 machines and 273 s on 1,000.
Commit ed2a141 has its double grid and its separate relays. The second attempt replaced both.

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
| Double grid: every packet through two relays, first copy wins | meridian on 1,000 machines with separate relays: 250 to 190 ms. With the owners as relays, a full-size leaf each: 143 ms on 512 machines, where the single grid had 190 on 256 (another cluster). Against it: runs of 20 s took 19.8 s against 27.8 on 128 machines, but 22.0 against 19.6 on 256 and 24.7 against 18.5 on 512. The main job is long, so it decided. | At first, above 128 owners |
| Spares as separate relays | 75 to 64 ms on 64 owners. On 1,000 machines it starts at 110 ms and settles at 190, against 143 for 512 machines that relay for themselves. Its connections carry data one way only, which may be why they stall more. | At first, as `relay-grid` |

The spare relays were the plan for making 1,000 machines faster than 512, and the small test agreed.
It took the large run to show the opposite. Without them, 1,000 machines still took 273 s against 258 s
for 512: choosing the better half of the machines gains less than the noise. The single grid with spare
relays had taken 416 s.

## The second attempt: 93 s

### What a trace of every round showed

Each owner recorded its compute time, its CPU time and every message's delay above that connection's minimum.
A real-time thread recorded when the whole machine stood still.

| Finding | Evidence |
| --- | --- |
| The stalls are not losses | 64 machines sent 28,000 segments a round and repeated 0.35. One pair of machines stalls for 40 to 390 ms, and the next round's message on that pair is released at the same instant. That looks like a pacing timer below our sockets; it was not confirmed. |
| Several writes in a row provoke them | A synthetic exchange over UDP on 62 machines had 0 and 4 of 500 rounds above 100 ms with one datagram for each pair, and 121 and 145 with the same bytes in three. |
| A message costs more than its bytes | 44 messages took 7.3 ms of system time with 500 KiB in all and 6.4 ms with 8 KiB. The double grid doubled the dearer part. |
| One contended machine sets everyone's pace | As one machine's steal time went from 2 to 20 ms a round, the synthetic round went from 33 to 54 ms. Messages to such a machine arrive 50 to 200 ms late. |
| A machine's CPU time seems to be capped | Machines stood still for 10 to 30 ms, and the gaps ended on a grid of 100 ms. Polling in an idle-class thread instead of sleeping took the round from 30 to 51 ms. |
| With the stalls gone, a round is the slowest owner's compute time plus 18 to 23 ms | The slope of that fit was 1.0 to 1.2 in five runs. The slowest owner takes 30 to 40 ms where the median takes 9, and about half of that is CPU time of its own. |

### Options

| Change | Result | Kept |
| --- | --- | --- |
| A copy through a third owner when a message is unacknowledged for 12 ms | 256 machines: 114 ms a round without, 69 with; p90 289 and 103. It takes 28 copies for 3,600 messages. | Yes |
| The same after 6 ms | 512 machines: 55 ms against 50, with ten times the copies | No |
| The receiver asks for a copy instead | Not built. A receiver cannot tell a stalled connection from a late sender, so every slow owner would draw about 500 requests a round. The sender's `SIOCOUTQ` can. | No |
| Three hops instead of two | 512 machines: 50 ms against 64. 256: 69 and 71 against 74. The threshold of 196 owners is a guess below that. | Above 196 owners |
| UDP | Synthetic, three hops: 37 and 32 ms against 43 and 34 for TCP. It would need its own reliability and congestion control, and gives no acknowledgement to time the copies by. | No |
| Cubic or Reno on our sockets | 76 ms against 69 on 256 machines; synthetic 44 to 51 against 45 to 48 | No |
| Keeping freed memory in the process, on the guess that the gaps were the balloon driver's | 69 ms and as many gaps | No |
| Predicted bit fields instead of XORed bytes | 5.1 bytes a data packet against 9.1 on the same batches, and about 155 KiB a leaf and round against 255. Not measured alone on the cluster. | Yes |
| Steal time as a continuous slowdown, measured under a probe load on idle machines; a benchmark of 2 s, by its mean | Not measured alone. The median over 100 ms gave one machine 154 and 340 within two minutes, and gave second leaves to machines that then set the round. Its correlation with real compute time was 0.5. | Yes |
| Three times the weight for steal time | 71 ms against 69 | No |
| Only 300 machines, most with two leaves | 65 ms against 50 on 512 | No |
| Streaming rows through the coordinator, and reusing the page cache | The commit of 427 MB took 2.3 s, nearly all of it the first touch of memory, and now 1.1 s. The disk writes 2.6 GB/s. | Yes |
| Compressing a checkpoint in the background | Not built: it would keep the core busy as polling does, for an estimated 0.25 s a checkpoint | No |

Moves of leaves gain less than the planner predicts. It predicted 60 to 76% of the slowest owner's time four
times on 512 machines, and the epochs after those moves all took 57 to 61 ms a round: another machine is slow by
then. In a replay of the traces of 256 machines, dropping the 5 worst cut the slowest owner's mean time from about
48 to 41 ms, and dropping half cut it to 27. That is why 1,000 machines should beat 512. They took 93 s against
112, but the builds and the clusters differed too, so the two runs do not isolate it. Three more runs on 1,000
machines, one of them without checkpoints, were made, but their logs were lost with the cluster.

### Packing

Three quarters of the delays between a stripe's members are multiples of a header's serialization time, and
take about 6 bits. The key and both addresses follow from the destination and the immediate. What the prediction
gets wrong is sent as an XOR, so a change to the transport or the workload can cost bytes but not correctness.

| Version | Bytes for a data packet | Packing | Unpacking |
| --- | --- | --- | --- |
| XOR with the previous stripe, without zero bytes | 9.1 | 35 ns | 34 ns |
| Bit fields | 5.1 | 51 ns | 32 ns |
| ... with `gnu::flatten` | 5.1 | 46 ns | 29 ns |
| ... with BMI2 and LZCNT | 5.1 | 50 ns | 31 ns |
| ... with one write or read for a number, and masks instead of branches | 5.1 | 33 ns | 22 ns |

`gnu::flatten` built in a minute without link-time optimization; with it, the link had not finished after ten.

### Why 991 of 1,000 machines owned leaves

On a fabric of 1,024 leaves the first attempt gave every machine a leaf, and the second only 991. That run's log is
lost, so the cause comes from the code and a planner test, not from those machines.

A worker gets no leaf if it is less than half as fast as one that could take a second. The benchmark's ratio is clamped
to 1.35 / 0.7 = 1.93 to prevent that, but e993e07 divides the clamped speed by two more factors: 1 + 4 x the steal share,
and 1 + 0.002 for each worker on the coordinator's machine. With 1,000 workers the second is 3, so that machine can never
own a leaf, and a machine at the lower clamp is out from 1% of steal time. The start policy leaves out a worker only if it
joins 30 s after the last other one.

Both factors are right for speed, so the default stays. `--use-all-workers` moves the lightest surplus leaf to each idle
worker afterwards. Clamping the final speed instead was rejected: it would not cover leaves of unequal load, or workers
with more threads.

With 1,000 local processes, each under its own host name, the default left one worker without a leaf, and the option none.

## What is left

Of the 112 s on 512 machines, about 86 were rounds, 8 checkpoints, 4 moves and 10 the output. The output still
passes through one core.

An owner that stalls still stalls everyone. Running each leaf on two machines and taking the first
result would treat owners as the double grid treats connections, and 1,024 machines would be enough for
meridian. Overlapping an owner's own sends with its computing needs half-length windows and twice the
messages; on one core the network's cost is CPU time, so little would overlap.
