# A shorter round, cheaper checkpoints and fewer moves

[dragonfly-exchange.md](dragonfly-exchange.md) continues this entry.

## Problem and outcome

The main job took 92 s on 512 one-core virtual machines, and the target was 70 s. The target is missed, and the job has become
slower: 123 s. Commit 9f93114 took 85 s on the same cluster, without its summary. Unless several are listed, each figure is one
run, and the machines drift by 10% or more.

| Part of the 123 s | Evidence |
| --- | --- |
| 106 s of rounds, 66 ms each. The last 481 rounds of 9f93114 took 51 ms. | `spray status` |
| ... the new transport and its measurements | 22% more CPU time and 16% more bytes than 9f93114, with 512 hosts on two local workers |
| ... checkpoints every 8 s, message logs and seven spares | The first 35 s took 59.2 ms a round, and the first 25 s without all three 53.6 ms |
| 3 s before the first round and after the last | The log |
| 4 to 5 s to write the rows | The log |
| 10 s for the summary | A profile of the coordinator: mostly the attribution of suspects |

## The round

A trace of 251 owners: a round of 41 ms is the slowest owner's computing, 27 ms, plus 14 ms of hops. The median owner computes for
8 ms. The slowest uses 13 ms of CPU time; the rest of its 27 is steal time and other owners' messages.

| Change | Result | Kept |
| --- | --- | --- |
| Live replicas | 4 to 17% slower; see local-recovery.md | As an option |
| Fewer messages: four hops of 4 in place of 7 x 6 x 6 | 43.1 ms against 44.1 | No: within the drift |
| Fewer packets: no `TCP_QUICKACK`, and copies after 50 ms | 46.8 ms against 44.1. The fastest tenth gained 2.5 ms, and the slowest lost 10. | No |
| Replace the slowest machines | In the trace, leaving out the 10 worst of the first half cut the second half's slowest owner from 27.4 to 25.1 ms. On 48 owners, from 16.2 to 15.5. | Not built |
| Fewer bytes; half windows that overlap | Not built. cluster-routing.md found that a message costs more than its bytes. | |

The better half of 512 machines took 45.7 ms a round for 256 leaves. That predicts more than 70 s of rounds on 1,000 machines,
so they were not started.

## The first touch of memory

Writing 200 MiB of fresh huge pages took 700 to 960 ms, and 14 to 25 ms just after they had been freed. Four seconds after, it took
as long as the first time. One huge page is thus a stall of 9 ms, and a growing message log gave some owner one in most rounds: 29.2 ms
a round against 27.0 without logs on 48 owners, with one more checkpoint. It also explains the slow start of 16 machines, which touch 2.5 GB
each.

Workers now keep freed memory in one arena for each thread, and touch four times their leaves' size, at most 480 MiB, before the first
round. The gain was not measured alone. Touching it in the background was wrong: the first rounds ran at half speed, the planner took
that for slow machines, and two of six runs moved leaves for nothing.

## Checkpoints

A leaf has 54 MB of state and a 7 MB image. zstd -1 takes 110 ms for it; `--fast=8` takes 70 ms and gives 17 MB. The first 35 s of the main job on
512 machines:

| Version | Pause | On disk after | Interval | ms a round |
| --- | --- | --- | --- | --- |
| Compress in the pause | 0.43 to 0.51 s | 1.1 to 1.4 s | 9 s | 61.6 |
| Copy in the pause, compress in a limited part of each wait, send at 10 MiB/s, write 512 KiB every 20 ms | 0.03 s | 3.8 to 4.3 s | 12 s | 59.8 |
| Copy in the pause, compress through whole waits, write 512 KiB at a time, no pacing (chosen) | 0.03 to 0.05 s | 1.4 to 1.9 s | 8 s | 59.2 |

The guess was that a checkpoint spread thinly enough would vanish in the waits. But any extra work makes some owner the slowest, so the
cost only moved, and the later commit made two of six replays exceed 5 s. Commit 2e89b3c has the pacing.

With 16 or 32 leaves a worker, the checkpoint after 4 s saved an almost empty state, so its short pause scheduled the next one 16 s later,
and that paused for up to 10 s. The first interval now follows the leaves' estimated size: about 80 s for 30 leaves.

## Moves of leaves

The planner predicted the slowest owner's time, and took that for the round's. In a sweep every group moved twice in its first 75 s. One
group of 15 ended with 21 to 45 leaves on machines that differed by far less. A move now needs a predicted gain of 13% of the measured round:

- Only the busy share of the slowest owner shrinks, and not below the owners' mean. With this rule alone, 512 machines still moved once, for a predicted
  17%. The rounds stayed at 64 ms, and the move repeated 5 s of them.
- The gain is therefore also multiplied by that busy share: an owner that mostly waits is seldom the last.
- The imbalance must already have cost twice the checkpoint's duration.

Of three undisturbed runs on 512 machines, one then moved once, after its rounds had slowed to over 80 ms; they took 65 ms afterwards. In a sweep
with the first and third rule, five of 15 groups moved once, and two of those finished first.
