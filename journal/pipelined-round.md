# The round as a pipeline

[half-windows.md](half-windows.md) continues this entry.

## Problem

On 32 machines of 8 cores an owner computed for 22% of a round. All leaves ran, then one thread copied, authenticated and sent the parcels, then one thread decoded all input.
`auto` chose `grid` by the number of owners, which sent most of 2.7 MB twice.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| When does a parcel leave? | When it holds 32 KiB for one destination, if more leaves than threads remain to hide it | After each leaf: 16 x 31 messages of 5 kB, and a message costs as much as 13 kB |
| Replicas split their parcels at different leaves | Each part names its replica, and a source counts once one replica's parts are complete | Fixed groups of leaves: they would fix the order in which threads take leaves |
| Who decodes? | The leaf's thread, 2 KiB at a time, so the decoded batches never leave the L1 cache. A parcel ends with an index, so sorting by leaf touches no batch | Decoding on idle threads during the wait: the result would be cold when its leaf runs |
| Where are outbound batches built? | In one outbox for each thread, without streaming stores; only local batches are copied to the leaf's | |
| Sockets | A link moves its descriptor to a socket thread after its first message of 16 KiB. Handlers stay on the network thread | Several listening ports, which firewalls would need. One `io_context` with strands, which would change every user of a channel |

## Questions for separate machines

Local workers cannot answer these. Eight machines of 8 cores with 16 full-size leaves each have the main job's bytes for each machine.

1. How long does the exchange take after the last leaf, and how much CPU time do the sockets and the tunnel use?
2. Do early parcels and socket threads shorten that, or do they only compete with the leaves for the cores?
3. Should idle engine threads spin, yield or sleep while the exchange runs?

4,096 hosts, 301 rounds, direct routing, no checkpoints, one run each. Steal time was up to 7%.

| Version | ms a round |
| --- | --: |
| Before | 53.7 |
| The pipeline | 41.1 |
| ... without socket threads | 45.7 |
| ... without early parcels | 44.2 |
| ... with idle threads that spin and yield for 30 ms instead of spinning for 2 | 47.4 |

The busiest owner computed and packed for 35 ms of the 41, and the least busy for 23. So the exchange now costs about 6 ms, and the spread between machines more. The kernel and the tunnel took about 8% of a machine's CPU time.
The guess had been that bandwidth would be the limit.

Six further runs, of sleeping at once, of a thread for each leaf and of `grid`, are useless: steal time rose to 42% on one machine, and the unchanged pipeline took 78 ms.

## Assignment

The planner divided a worker's load by its threads, so it gave a machine that was 10% faster 17 or 18 leaves. Its 8 threads then run three leaves in turn instead of two. It now schedules the leaves on the threads.
It also took the coordinator's machine for the slowest, although the coordinator needs one core of eight at most.

## What went wrong

`save_leaf` loads a leaf's input, and the first version then forgot that the leaf had work in the next round. Only the worker digest test noticed, in about one run of 20 on a loaded machine,
because every engine test restored what it saved. `SavingTheLeavesChangesNoResult` now covers that.

## Codec and rows

With trains, a data stripe took 126 bits and an ACK 133. Of a data stripe, 28 name the NICs, flags and label, 41 the first time and its tie-break, and 30 the members' delays. 150 million packets on 64 leaves, both versions at once on a loaded machine:

| Change | Result | Kept |
| --- | --- | --- |
| A train's further stripes as successors of the last | 207 MiB against 227; the same CPU time | Yes |
| Loops unrolled for 8 members and for 1, and all delays in one transfer | 2% of the codec's time, within the noise | No |

The codec takes about 120 ns to encode a stripe and 95 to decode it, in a flat profile. For four workers that is a tenth of their CPU time. Only shared memory would remove it, and that was not built.

The coordinator decompresses results on up to four other cores while it writes. From the last result to the last file, for 268 MB of rows, alternately: 2.6, 2.8 and 1.7 s before, and 1.4, 1.3 and 1.1 s after.
The rows cannot stay with the workers, because the output is one directory without a shared file system. A one-core coordinator gains nothing.

## Questions for 32 machines

Eight machines have seven links each, and a quarter of the leaves. Only the full size shows:

1. The main job's time with default options, with 31 links for each owner, checkpoints and the leaves' logs.
2. What a power loss at full traffic adds, with a restart of the worker.
3. What the logs cost, against `--recovery rollback`.

The job took 90.5 s from the last join, against 151 s on another cluster before; the engine's trains are part of that gain. The target of 35 s is missed. The digest was not compared with one process's at that size.

| Part | Cost |
| --- | --- |
| 1,616 rounds | 51 ms each. The mean owner computes for 18 ms and packs for 4.6 |
| ... at the start, without checkpoints | 37 ms; the busiest owner had 15% steal time, and was busy for 28 ms |
| Four checkpoints | A pause of 0.3 to 0.6 s each, and 4 to 8 s until both copies are on disk |
| From the last result to the last file | 7.4 s |

On the coordinator's machine the tunnel's two processes took 35% of one core, and each socket thread 3%. So the limit is the machine that its hypervisor delays most, which changes within seconds. At the mean owner's 23 ms the
rounds alone would take 37 s. [survivor-replay.md](survivor-replay.md) answers the other two questions.

## Four local workers

The main job with 2,048 hosts and default options on a quiet machine of 32 cores, alternately. Each pair had one digest.

| Commit | One process, s | Four workers of 8 threads, s | Ratio | Packing and sockets |
| --- | --- | --- | --- | --- |
| 3826fe29 | 42.9, 39.8, 38.6 | 65.8, 61.9, 62.0 | 1.53, 1.55, 1.61 | 32% of a round |
| 9b841bb2 | 35.0, 35.2, 34.4 | 45.7, 44.1, 42.8 | 1.31, 1.25, 1.24 | 12% |

The target of 1.15 is missed. Besides those 12%, checkpoints take 3%, which one process does not have, and an owner waits for 6 to 7%: its threads cannot take another worker's leaves.
Sharing the outboxes through memory would remove most of the 12%, and is the next step.

## Questions for eight machines, again

Local workers have neither a tunnel nor a host that withholds cores. A trace of every round on eight machines with 16 full-size leaves each should show:

1. How much of the slowest owner's excess is the first touch of memory, and does one prefaulted heap remove it?
2. Which part of a checkpoint slows the rounds, and what do the leaves' logs cost in prefaulted memory?
3. Do spinning engine threads delay the exchange? The variants alternate every four rounds, so that the hosts' drift cancels.
4. What does a catch-up round cost?

A second start, after the changes that followed from those answers:

5. What do a checkpoint by columns, the logs and an early result cost or gain in the same trace?
6. Why do 400 MB of rows take 4.3 s there, and 0.4 s on the development machine?

## Answers

The two starts used 8 core-hours. Their machines differed: a leaf took 7 ms on the first and 10.5 on the second.

**The limit is the host's scheduler.** On a quarter to half of the machines, single virtual cores stop for 2 to 30 ms at a time, independently of each other; a busy loop on one such machine lost 13% of its time that way. A machine stays like that for tens of seconds.
With 16 leaves, quiet machines were busy for 17 to 19 ms of a round (standard deviation 2 to 3), and the two worst for 37 and 49 (12 and 26). The mean of each round's maximum was 53 ms, and the exchange added 4 to 6.

| Change | Result | Kept |
| --- | --- | --- |
| One heap for all threads, with 3.8 GB prefaulted | No gain, and a second more at the start. The guess was wrong: a leaf touches 80% of its memory when it is created, and after 100 rounds no page fault is left | No. Workers with several threads now skip the old prefault too, which filled one thread's heap |
| Idle threads spin for 2 ms, as before | 40.5 ms a round; median 36.3 | Yes |
| ... sleep at once | 42.9; 36.8 | No |
| ... yield for 2 ms | 45.9; 41.3 | No |
| ... yield until the result arrives | 58.8; 50.5. A machine that uses more of its host is stopped more | No |
| No early parcels | 43.9; 37.3 | No |
| The others' data is delivered before the slowest owner submits | That owner's median wait fell from 1.0 to 1.1 ms to 0.07 to 0.18. The round's change is within the noise | Yes |
| The codec compiled for BMI2 | No change. Its profile is flat, with many unpredictable branches | No |
| The suspects' search runs while the last rows are written | They took 2.9 s and 4.3 s, one after the other, on the first cluster. The second run did not finish, so question 6 is open | Yes |

Moving leaves off the stalling machines took the mean maximum from 53.5 to 35.2 ms in one run and from 58.7 to 49.2 in the other, but came only after 26 and 58 s. The planner had compared mean times over the whole epoch.
It now measures the time since the last checkpoint, adds a standard deviation to a machine's time, and predicts the expected maximum. That also sees the gain where no single machine explains it: removing any one of five bad machines gained 2 to 12%.

Moving leaves within an epoch, between checkpoints, was not built. Among 32 machines another turns bad every few seconds, and each move would pause all for about 0.35 s; on paper that leaves 14% at best.

## Questions for 32 machines, again

1. The main job's time with default options, beside the earlier build on the same machines, since clusters differ by a factor of two.
2. What a power loss at full traffic adds, when one machine's 16 leaves are a thirty-second of the work and 30 others wait at the barrier.
3. With 31 links a message is small enough to be copied through a third owner. Do those copies help or harm on stalling machines?

Those 32 machines were the worst so far: half of them lost 9 to 28% of their time, and a leaf took 11 ms of CPU time. The main job had simulated 5.0 of its 6.3 ms when a limit of 130 s ended it, and the earlier build was not run. A job of 1,024 hosts had one process's digest.

| Epoch | ms a round | Mean owner | Slowest owner of each round | Predicted for the move |
| --- | --: | --: | --: | --: |
| 16 leaves each | 125 | 41 | 100 | |
| After the first move, at 19 s | 79 to 112 | 37 | 66 to 93 | 77% |
| After the second, at 76 s | 74 to 96 | 41 | 67 to 84 | 86% |

The predictions held. Copies through a third owner made no measurable difference: 73.8 ms a round with them and 74.9 without.

The run showed a wrong policy. The first move left the slowest machine without leaves, which made it a spare. That switched the logs off, so every move rolled back, and after a power loss one of those machines replayed the lost leaves for about 9 s.
Such a machine is no longer a spare. The first move had also waited for a second checkpoint, to be sure of its cost; with logs it now comes at the first.

4. With that policy, what do the main job and a power loss take, beside the earlier build's first 45 s on the same machines?

A fourth cluster had older processors, some without AVX-512: the mean owner was busy for 35 to 40 ms of a round, against 23 on the one that took 91 s. Release builds, one run each; all four clusters together used 43.5 core-hours.

| | Before (913d3ada) | After (02504c5d) |
| --- | --- | --- |
| Simulated after 41 s | 1,756 us | 1,820 us, with two moves |
| Between checkpoints and moves | 62 to 95 ms a round | 50 to 80 |
| A checkpoint is on disk after | 7.7 and 8.9 s | 2.0 to 3.3 s, once 5.0 |
| A power loss, 12 s after the last checkpoint's state | Not run; 17 s earlier | A stall of 4.7 s. The move back to the restarted machine took 1.4 s more |
| From the last result to the last file | Not run; 7.4 s earlier | 4.0 s |
| The whole job | Not run | 134 s |

So the gain on the same machines is small, and the target of 35 s is far. The five stalls cost 11 s, and it is not shown that the four moves repaid their part here. In the last epoch the owners of 24 leaves were busy for 75 to 83% of a round, while three machines with 8 had
recovered: the steal time had moved on, and the backoff delayed the next move.

With two leaves a thread, the only steps are 8, 16 and 24 leaves, so relieving one machine costs another 50%. Try next: leaves of half the size, which also halves a replay's round; and a codec that is not a fifth of the busy time.

The full-size run of 02504c5d on 32 machines, through its power loss, has the digest (80328fc71786fca0) and the writes.csv of the same program in one process.
