# Rounds in half windows

## Problem

The main job took 105 s on 32 machines of 8 cores, 4.9 times its limit ([where-the-time-goes.md](where-the-time-goes.md)). Of a round's 56 ms, the median owner computed for 24, the exchange took 7.5, and 25 were the wait for the
last owner, mostly for one stopped virtual core. A window uses the whole latency between two NICs, so a round had no slack at all: every stall and every message was on the critical path.

## A model first

An event simulation of 32 machines with 8 cores and 16 leaves, whose cores stop for 2 to 30 ms (log-uniform). In cluster A a quarter of the machines lose 10 to 35% of their time; in B half lose 9 to 40%, and their speeds differ by up to 25%. 60 rounds, ms a round:

| Design | A | B |
| --- | --: | --: |
| Whole windows | 69 | 100 |
| ... with a codec of half the cost | 67 | 92 |
| ... with six slices for each leaf, which any thread may take | 65 | 93 |
| Half windows, with a barrier among a machine's threads after each | 64 | 89 |
| Half windows without that barrier (built) | 53 | 72 |
| ... if halves cost 15% more computing | 54 | 77 |
| ... with the best assignment by single leaves, and no extra cost | 45 | 60 |
| Whole windows with the best assignment by eight leaves | 58 | 80 |
| Quarter windows | 43 | 57 |

I had expected small tasks to be the cheap remedy. They are not: a stopped thread holds its leaf whatever the task's size, and the worst of 256 stalls nearly always comes late in the round. Only slack across rounds hides that, and only if
a machine's other threads may use it. A replay of the real trace gave 56 to 46 ms for halves, and no more for quarters. A leaf cannot be repeated elsewhere, since it changes 54 MB in place.

## Design

The first half of a window needs only the first halves of the previous one. So their batches get a second exchange on the same links, and a leaf runs the next window's first half once that exchange and its own second half are complete.

| Question | Choice | Rejected |
| --- | --- | --- |
| What is a round? | Still a window, with one status, one log entry and checkpoints at its end | Rounds of half a window with a lag of two. Every part of the recovery would hold two rounds in flight, and one process would pay for the halves or give other results |
| How is the next window known before the status? | If writes were open and a first half has emitted a batch, the controller runs it whatever the status: packets drain for a round trip after the last completion | Speculation, which needs an undo |
| Checkpoints and injected faults | Rank 0 says in its first halves' summary that it has a directive, and no leaf then runs ahead of that round | |
| An owner is lost while leaves are ahead | They are kept. Each batch names its half, the restored leaves run the last rounds of a catch-up in halves, and a leaf that is ahead drops the first halves | Rolling those owners back, which is every second loss |
| Local batches | Through the codec, as the logs need anyway | Mailboxes for three halves in flight |
| When? | Rank 0 times both modes and keeps the faster | A threshold on bytes or waits. The gain depends on the hosts, and a wait for a heavy leaf is not helped |

One rule of the engine changed, for one process too: the notice of a loss on the source's links reaches the destination's recorder after half a window at least, where it took up to one. It affects no packet, only whether a loss that parity or a duplicate
repairs within a window counts as missing. Activations and transfers inside a host take effect at the next window's start, and packets between pods change their owner twice, so those scenarios keep whole windows.

The threads have no barrier, so 17 leaves take 17/16 of the time of 16 instead of 3/2. The planner uses that when most recent rounds were pipelined.

## Checks

1,500 random scenarios gave the same results and the same status in every round, with halves in 7 of 8 windows. 49 runs of the main job's traffic on two to five local workers, with up to six kills each, had one process's files and no fallback.

## Measurements

Four workers of one thread with 1,024 hosts used 5% more CPU time in halves. With batches as small as the full size's it is about 10%, in the ports' sorts and the decoder.

On 32 machines of 8 cores, whose worst had 30 to 69% steal time, the gain was far below the model's:

| Comparison | Whole windows | Halves |
| --- | --: | --: |
| Fixed modes for 25 s each, alternately; ms a round | 64, 75 | 70, 115 |
| The 12 rounds on either side of each of 38 switches in one default run, median ratio | 1 | 0.92 |
| The whole job, on different clusters | 105 s | 108 s |

The hosts' drift decides the first and the last row; in the run of 115 ms one machine had 69% steal time. The second row is paired, but the selection favours the halves. They ran in 1,270 of 1,603 rounds, and cost 9 to 14% of CPU time and 13% of bytes.
The digest and writes.csv were one process's.

The model had two things wrong. A bad machine is slow for seconds, and slack hides only stalls. And its messages stall too: from the last owner's end to the median owner's start took 7 ms behind a quiet machine and 11 to 15 behind a bad one.
In 245 pipelined rounds of 47 ms, with a mean owner busy for 20, the last owner was:

| Machine | Rounds | Why |
| --- | --: | --- |
| The one with 28 leaves | 71 | Its threads were busy for 33 ms. The planner took a steady machine for 1.6 times as fast |
| Two with 8 leaves | 84 | Busy for 19 ms on average, but their slowest leaf took 33 |

Both were the planner's mistakes. In four traces no machine had more than 1.35 times the median throughput, and only 50 to 90% of such a lead lasted for the next 300 rounds, against 65 to 95% of a deficit. A speed is now at most
what the mean time gives, and the first measurement of a lead counts half, like the later ones. A pipelined owner's time is at least that of its slowest leaf, so a stalling machine loses all its leaves instead of half. Neither change was measured alone.

The final run, of 2d172e06, took 169 s on a cluster whose median machine had 8.6% steal time, against 1.9% in the run of 105 s. That is 5.9 times its limit, against 4.9. Across its 31 switches the median ratio was 0.93.
In a pipelined round of 89 ms, the threads of that round's slowest machine were busy for 71 on average, so little slack is left to gain. Its four moves stalled it for 10 s and ended with 8 to 31 leaves a machine: it does not show that the planner's changes pay.

`bench/cluster/stall_cost.py` stops four local workers of one leaf for 2 to 30 ms at random. With 2d172e06, alternately, on a machine of 32 cores whose load of 80 to 100 added stalls of its own; one digest:

| Injected stalls | `off`, s | `on`, s | `auto`, s |
| --- | --- | --- | --- |
| 15% of the time | 15.8, 16.3, 15.9 | 14.4, 14.8, 14.1 | 14.7, 13.1, 13.4 |
| None | 10.9, 11.2, 11.4 | 9.5, 9.6, 10.3 | 10.9, 10.4, 10.5 |

## What stands in the way

- The leaves' CPU time alone is 21 s on 256 cores, and 27 s with the codec. Checkpoints, start-up and output add 14 s. That is 41 s without any wait, above the target of 35.
- A leaf changes its owner only at a checkpoint, every 8 to 12 s and for a stall of 1.5 s, while among 32 machines another turns bad every few seconds. Only a second copy of every leaf would hide that, at twice the CPU time.
- The codec is 12% of the CPU time in a flat profile, and the model gives 4 to 8% for halving it. It was left alone.
