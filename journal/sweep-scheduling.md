# Scheduling a sweep on many machines

## The problem

1,000 machines on one run of the main job gave 39 steps an hour, with owners waiting three quarters of the time. A question
such as "what do hourly failures cost?" is hundreds of independent runs. 32 cores need 6,560 core-seconds for a step, so 1,000
such cores could do 550 an hour; with the network's share and slower virtual machines, about 400.

## Where a run's coordinator lives

| Option | For | Against | Kept |
| --- | --- | --- | --- |
| On a worker of each group, with an upload at the end | The head only receives files | The record is on a machine that may fail, so it needs replication; and a file transfer protocol | Not built |
| A process for each run on the head | No change to the coordinator | A port for each run, which a firewall or a Kubernetes Service does not forward | Not built |
| A thread for each run on the head, behind one port | The unchanged coordinator, with its recovery, record and `--resume` | Every row passes through one core | Yes |

The last one needs 0.87 s of CPU time for a run of the main job's fabric with 4 million rows (nine runs on loopback; 253 MiB at most).
400 runs an hour are one every 9 s, so the rows are not the limit. The disk is: 430 MB a run fill 24 GB after 55 runs. The size is
estimated before the start (469 MiB against 407 for the main job, 370 against 265, and 3.1 against 2.8 for a small one), and
a combination's finished runs replace its estimate.

Groups that start together finish together, and 60 steps of compressed rows do not fit in 4 GiB. Flow control would have kept the
workers waiting, so chunks go to disk as they arrive, and the workers leave before the last step is written. They keep their
images until they hear that the summary is on disk.

A worker connects anew for each run. That costs a handshake, and buys two things with no further protocol: no message of one run
reaches the next, and the JoinRequest lists the images on its disk, which is all that `--resume` needs to rebuild the groups.

The sweep has no record of its own. A second record would have to agree with each run's summary.json after a crash between the two
writes. Reading the summaries also makes a directory of 0.1.0 resumable.

## Two runs on each worker: a wrong guess

A synthetic round had taken 29 ms for each of four interleaved runs, against 48 ms alone, and owners of real runs waited 53 to 60% on 32
and 64 machines. So the first version (51a3b99, removed in 4dfd6c9) let a worker process serve two runs with half the memory each.
The main job on 63 one-core machines of 4 GiB, 150 s of each, once; the rate is that of the last minute:

| Runs a worker | Group | Routing | ms a round | Compute, network, wait of one run | Steps an hour | For 1,000 machines |
| --- | --- | --- | --- | --- | --- | --- |
| **1** | 15 or 16 | direct | 409 | 45%, 17%, 38% | **23.1** | 361 |
| 2 | 31 or 32 | grid | 529 | 25%, 11%, 65% | 18.8 | 294 |
| 2 | 63 | grid | 305 | 22%, 10%, 69% | 15.5 | 242 |
| 4 | 63 | grid | 614 | 17%, 7%, 76% | 16.4 | 256 |

With 32 leaves on a machine, the wait is not the exchange's latency, which a second run could fill. It is the slowest machine, and
that one is slow for both of its runs: in the second row one owner was busy for 84% of the time and the mean for 35%. Each run
also balanced its leaves by times that included the other's computing, and gave similar machines 8 to 22 leaves. Half the memory doubles
the group, which adds a hop. So the smallest group that holds the run wins, and the code for sharing is gone.

An earlier sample had made 16 machines look hopeless (30 rounds in 47 s). That was the first touch of memory, an early checkpoint
and two moves of leaves, all in the first minute of a run of eleven.

Groups below 15 were not tried: the largest owner already reached 3,586 MiB, just after a move.

## 256 machines with a failure every minute: a miss

One sweep of 861 s, in 15 groups of 17, with 15 failures: 63.7 steps an hour, or 248 for 1,000 machines against a target of 300.
The sample above had promised 361, and was too kind: it was the minute after a move of leaves, on another cluster, without a checkpoint.

| For 1,000 machines | Steps an hour |
| --- | --- |
| The best minute, before the first checkpoint | 316 |
| The seven runs without a failure, from start to end: 746 to 797 s on 17 machines | 272 |
| The sweep | 248 |

So failures cost 9%, which would be about 2% for a failure a minute among 1,000 machines. The larger loss is within a run. Six checkpoints
paused it for 5 to 8 s each, and copied for another 15 s. Owners waited 40% of the time, and the busiest on average still 24%: which machine is
slowest changes faster than leaves can move. The scheduler itself lost under 1%: a group started its next run 0.1 to 2.1 s after its last
results, and 2 or 3 workers that had come back without images stayed idle until then.

Not tried: groups of 14 (owners used 2.4 to 2.7 GiB with 17); a checkpoint interval from the observed failure rate; and a spare for each group, which
costs 6% and cannot replay 30 leaves much faster than the group repeats them.

## Smaller groups: a wrong choice, reverted

Traces of the main job's first 280 s, four groups side by side, one run each:

| Machines | Checkpoints | ms a round | Mean owner's computing | Slowest owner's | Core-seconds a round |
| --- | --- | --- | --- | --- | --- |
| 14 | one | 515; about 460 between them | 317 | 488 | 6.4 between them |
| 15 | none | 451 | 298 | 427 | 6.8 |
| 16 | two | 507; about 450 between them | 310 | 483 | 7.2 between them |
| 16 | none | 466 | 281 | 440 | 7.5 |

The group of 15 also had delayed ACKs. A checkpoint costs about 15 s, twice its pause.

I expected the gap between the mean and the slowest owner to be a poor division of the leaves, and meant to move single leaves between rounds.
But one machine takes 160 ms in a round and 350 ms soon after. In a replay of the traces, a free and exact division every 5 to 50 rounds
shortened the slowest owner by 0 to 10%, before the cost of the moves. It was not built. Nor was an interval from the failure rate: Young's formula gives
170 s for a failure a minute among 256 machines, and the interval is 150 s already.

That left the group size. The headroom went from 1.25 and 1.5 to 1.15 and 1.25, which gave groups of 12 and 13, smaller than any that I had traced.
The sweep started at 79 steps an hour on 256 machines (308 for 1,000) after 5 minutes, and ended at 64.2 (251) after 24:

- The first 280 s are not typical. After the spine fails, a leaf sends 40% more bytes and computes 15% longer.
- Beside 20 planned failures, 22 workers were lost, the first after 665 s. The kernel log of one showed the out-of-memory killer. An owner needs about a fifth more than its leaves' estimate.
- The ten survivors of one run passed the memory check, ran out of memory, and did so again through 13 epochs.

The headroom is back at 1.25 and 1.5. The planner now keeps a sixth of each worker's memory free, and survivors wait for workers instead of using it. That has a unit test,
and no run on separate machines. Even the runs without a failure took 11,600 to 13,900 core-seconds, where 300 steps an hour allow 12,000 with failures.

## Tests

The cluster's fault campaign runs on sweeps; seeds 1 to 4 passed on 8 to 16 workers. Random kills, pauses, old and empty disks and coordinator
crashes on loopback found nothing in ten sweeps. The same script on single runs with `spray inject` found a wrong `reuse_ns`, which 0.1.0 has
too: a fault injected at the horizon had missed most of its 40 us baseline. Such a fault now starts that much later.

## The coordinator with 1,000 workers

1,000 local worker processes on four cores, the coordinator on one other core, small scenarios, a busy machine, one run of each:

| Runs at once | Change | CPU while they run | CPU to start them | Memory |
| --- | --- | --- | --- | --- |
| 71, on 2,000 connections | The first version | 18% | | 321 MiB |
| 1,000 | The first version | 99% | | 1.7 GiB |
| 1,000 | 2,000 ticks a second for all runs together, not 50 each; 8 malloc arenas, as on one core | 27% | 15.8 s in the first 19 s | 1.3 GiB |
| 1,000 | Shared zstd contexts, and 16 starts a tick | 23% | 5.3 s in the first 14 s | 95 MiB |

I first blamed the memory on malloc's arenas. It was a `thread_local` zstd context of 1.3 MB in each run's thread. The last two
changes were measured only together. 2,000 runs of a few milliseconds took 14 ms of CPU time each, 60% of it in `open`, `mkdir` and `fsync`.

The sweep on 256 machines was `spray sweep scenarios/meridian.toml --seeds 1-44 --expect-workers 256`, stopped after 1,433 s. Ten runs without a failure took 956 to 1,068 s, and three with failures 1,027 to 1,374 s; nine were unfinished.
One that had rolled back twice gave the same files with `spray run` on 990 workers. None was compared with one machine.
