# Recovering one owner without a rollback

## Problem

On 512 machines each failure cost 20 s: 7.5 s to notice it, a restore on every machine, and up to 16 s of repeated rounds.
cluster-recovery.md had rejected message logs because "the others still wait while it replays". That overlooked that an owner
waits for three quarters of a round. A replay waits for nobody: it took 9 to 14 ms a round where the cluster took about 60.

## Design

A rank is a deterministic function of its image and its inbound messages, and a replica is one worker's execution of it. Replay on
suspicion, replay after a loss and live replicas differ only in when the coordinator starts one.

| Question | Choice | Rejected |
| --- | --- | --- |
| What is logged? | Every message that a replica sends, by the sender. The log shares the buffers that were sent. | Only the last hop, a third of the bytes. The replay would not rebuild its own log, so a neighbor's later failure would need a rollback. Now two neighbors can replay together and feed each other. |
| Who suspects? | A majority of the neighbors, after five silent ticks of 150 ms. Idle links carry a heartbeat. | The coordinator: 1,000 workers at that rate would take its core, and it cannot see a cut between workers. A single neighbor: a worker that receives nothing would get all its neighbors replaced. |
| Where does a replay run? | On a spare. One worker in 64 is reserved, half of them the slowest and half of median speed. | On another owner. It would serve two ranks' messages in every later round. |
| Which replica saves a checkpoint? | The owner, named in the directive. If it is lost first, the checkpoint is abandoned and asked for again. | All of them: nothing guarantees that their images have one checksum. |

### Directives

The round in which rank 0 adds a checkpoint or an injected fault is the only input that a replay cannot compute. In a cube no
neighbor's message to rank 0 contains it.

| Option | Verdict |
| --- | --- |
| The coordinator grants rank 0 a lease of rounds, and places directives beyond it | Puts the coordinator on the rounds' path, and delays a directive by the lease. |
| Ask every replica of rank 0 for its round, and take the maximum | A dead replica may have been further ahead than any that answers. |
| Rank 0 has one replica while it takes directives, and reports each round before it sends that round | Chosen. Rank 0 has no live replica. If a paused rank 0 wakes up with a directive in its socket, the coordinator removes it or its replacement, whichever is behind. |

A window remains: rank 0 dies after its neighbors got the directive and before the coordinator got the report. So each summary
carries a checksum of the previous merged summary, which covers the packet counts too. Owners that disagree stop in the next
round, and the coordinator compares the checksums of results and checkpoints. The cost is a rollback. The same check guards against
an engine in which a restored leaf would emit a packet in another round than the original. It has not fired in a campaign.

## Replay against live replicas

One-core virtual machines, a full-size leaf for each rank, cube routing, about 20 s from the start, one run each. With replay the
planner picks the better half of the machines.

| Machines | Ranks | Replay, ms a round | Replicas |
| --- | --- | --- | --- |
| 64 | 32 | 28.1 | 29.2 |
| 257 | 128 | 30.5 | 35.7 |
| 512 | 256 | 45.7 | 51.4 |

The guess was a gain of 16%, as a synthetic round had shown, and the first version chose replicas from 64 ranks. A trace on 257
machines shows why it lost. Replicas cut the slowest rank's computing only from 19.6 to 18.1 ms, because handling twice the messages
raised the median from 7.3 to 9.1 ms. The three hops went from 8.8 to 15.1 ms. Two leaves for each of 128 replicated ranks took 69 ms,
against 44 for the same 256 leaves on 251 owners.

So replay is the default at every size, and `--recovery replicas` is a choice for frequent failures.

## Failures on 512 machines

The main job, with a kill, a pause of 12 s or a partition of 12 s about every 20 s. A stall is the replay's duration, plus 0.75 s for a
silent owner. No failure caused a rollback, and every finished run gave one machine's digest and CSV files.

| Checkpoints | Wall time from the last join | Undisturbed | Stalls, s |
| --- | --- | --- | --- |
| Paced, every 12 to 14 s | 127 s without the summary | 110 and 113 s | 3.3, 1.9, 5.9, 2.5, 5.5, 2.8 |
| Every 8 s | 140 s | 123, 131 and 123 s | 2.1, 1.5, 2.1, 0.7, 1.2, 1.6 |
| Every 8 s | 143 s | | 0.2, 1.4, 3.4, 3.3, 0.6, 3.0, 3.1 |

The third run of the last kind was cut short when the cluster was returned. The second had waited 72 s for workers that failed before it started.

## What went wrong

- A paused holder of an image delayed a checkpoint by 9 s, and the next failure replayed 629 rounds. The first holder now has a third
  of the timeout if there is another.
- Silence reports were first counted by rank. A reporter that was itself removed could never withdraw its report, which would have
  blocked checkpoints for good. Found by reading.
- The schedule read `recovers_locally` before it was set, so the first runs on machines still had an interval of 16 s.
- A replica that has replayed has waited less than the others, so the planner took it for the busiest owner, and both of the last two
  runs moved leaves just after a replay. Its busy time now counts against the oldest replica's round. That fix has only a unit test.

## What is left

- A suspected owner holds up checkpoints until its timeout, even after its replacement has caught up.
- Groups of a sweep have no spare. With 30 leaves an owner computes for more than half of a round, so a replay would save less than half.
