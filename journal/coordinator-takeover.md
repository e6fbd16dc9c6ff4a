# Surviving the loss of the coordinator's machine

Each of the three quorum rules below has been replaced: see [named voters](named-voters.md), and [the protocol](../src/cluster/takeover.md) for the implemented one.

## Problem

The injected faults existed only in the coordinator's output directory, and they cannot be recomputed. With 8 workers, removing that directory after a confirmed
`spray inject` made `--resume` exit with "it holds no run", while the workers waited with a complete checkpoint that nothing named any more.

Three smaller failures also needed a person: a run without workers ended after 30 s although they wait 600 s for it, SIGTERM ended the workers just when
a supervisor was about to restart the coordinator, and a run did not restart its killed local workers as a sweep does.

## Where the record lives

| Option | Verdict |
| --- | --- |
| Shared storage and a lease | Rejected: the product needs no shared file system so far, and a run on one already survives |
| Raft among some workers, or a hot standby | Rejected. The coordinator's memory is recomputable, and the one thing that is not changes a few times in a run |
| A copy of the output directory's record as bytes, highest version wins | Designed, then dropped. Two coordinators can each confirm a fault, and "highest wins" loses one of them |
| A separate small record on every worker, whose faults form a grow-only set | Chosen. Any two copies merge by union, so no order is needed for the faults. The order only picks the checkpoint, which is used if its record has exactly the merged faults |

A union may also bring back a fault whose `spray inject` failed. That command's message says so.

## Quorums, until 0.4.0

The first design counted anonymous workers, so that replacements needed no reconfiguration. A restarted worker counted as 2/3 because its disk might be old, finishing needed one worker or half of them depending on `--join`,
and a successor fenced enough workers to exclude its predecessor. We believed that it lost no confirmed fault while at most `--expect-workers` workers ran. That was wrong:
an empty disk completed the finishing quorum, a restart forgot the counts, and a full disk counted as fenced. [named-voters.md](named-voters.md) has the protocol that replaced it.

## Which run an empty directory continues

State directories are shared, and a supervisor always passes `--resume`. Matching by scenario checksum alone would give a baseline run the faults of a neighbor with the same scenario.
Matching also by the `--join` address was dropped for the same reason: consecutive batch jobs use one address. The rule is the same scenario, and either the same directory name or a worker that is waiting for that run.

## Rows

A checkpoint is useless without the rows before it, so "recompute the rows" would have meant "restart from time 0" for every run past its first step.
Copying the CSV files and the writer's state would tie the workers to the output format. The coordinator instead sends the compressed results that it received, in segments of up to 8 MiB,
to two workers, and a successor passes them through the same commit as live results. Segments are not copied again after a holder's loss; a missing one costs the time from 0.
On a run of four steps with 72 MB of rows in the first two, on two workers, the copies raised the coordinator's CPU time from 0.58 to 0.64 s to 0.64 to 0.69 s, and its peak memory from 50 to between 65 and 71 MiB
(three alternating runs each). The results were a quarter of the rows' size, and restoring those two steps took 0.26 s.
A sweep copies none: it spools results to keep its memory small, and a run of it is short.

## Fencing

The epoch is above every one seen, and at least the wall clock in microseconds. With a plain counter, a resume on other workers would choose 1, and a returning old worker with 3 would stop it.

Refusing stale writes does not stop a paused coordinator: its workers have left, so nothing ever reaches it. The workers therefore send notices to the other addresses of `--join`.
A restarted predecessor yields only to notices that last four timeouts, longer than a worker takes to notice a dead successor.

## Checks

With the first design, the campaign in `tests/system/cli/cluster_takeover_test.py` passed 24 further seeds with 120 confirmed faults. Each fault is followed by a destroyed, killed, terminated or paused coordinator or by a power cut,
and in 60% of the cases by a worker with an old or empty disk. In a partition that left the old coordinator one worker of three, it refused both injections and exited; its successor's files equalled one process's.

Two mistakes showed only in such runs. Saving the epoch at once also saved the writer's state, which cut a foreign row from writes.csv before the check that should have reported it.
 And every later run of an abandoned scenario left a tombstone of its own.

## Zones

The second copy went half the ranks away, which is a guess about failure domains: ranks follow the order of the joins. With `--zone` the first two targets are in another zone, starting at the
member's index within its own, so that they spread evenly. Scanning from the old target for the first member of another zone would have sent a whole rack's copies to one machine.

[survivor-replay.md](survivor-replay.md) has the recovery without a spare.
