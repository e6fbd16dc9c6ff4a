# Surviving the loss of the coordinator's machine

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

## Quorums

A write goes to all workers and needs half; a read needs a majority. Three choices were not obvious.

**Who gets the tie.** If the reader took it, a run of two workers could take no fault after losing one. If the writer takes it, the loss of a zone that also holds the
coordinator leaves the successor with exactly half. The writer has it. The reader at first proceeded with half after `--join-timeout`, on the wrong guess that the other half had given up by then; see [Two finishers](#two-finishers).
Shrinking the voter count after each loss (dynamic voting) was rejected: a coordinator that wakes from a pause sees the closed connections of workers that moved to its
successor, and cannot tell them from dead ones.

**Old and empty disks.** Majorities do not intersect in a worker that forgot: of three, the fault is on A and B, A returns with an old disk, and the reader hears A and C.
A process's memory cannot be old, so a worker that has the record in memory gets a vote. Giving restarted workers none would stall every takeover after a power cut with one dead machine,
so they get 2/3, rounded down: one alone counts for nothing, and a third of many may be stale.

**The late holder.** When `--expect-workers` have joined the run starts whatever they hold, because replacements with empty disks look like a first start. The union is the second defence:
a record with an unknown fault restarts the run from time 0 whenever it arrives.

**Finishing.** At first only injections needed a quorum, so in a lasting partition the old coordinator finished on its one worker of three, without the successor's fault. It now needs answers to a fresh revision from half.
Requiring that of every run would stop one that has merely lost most of its machines, so it applies only if a worker lists a second address.

## Two finishers

Two coordinators could still finish, each with its own confirmed faults: on two exact halves, and behind one name that had moved, where finishing needed no quorum.

| Option | Verdict |
| --- | --- |
| One worker breaks ties | Rejected: a run of two workers would not survive the loss of that one |
| The incumbent coordinator breaks ties | Chosen. A successor needs a strict majority once, and is the incumbent from then on. Losing the coordinator with exactly half of the workers needs a person; no rule can tell that from a partition |
| Every run needs half of the workers to finish, or every run whose address is a name | Rejected: a floating IP address moves too, and an ordinary run that loses most of its machines would need a person |
| With one address, the successor confirms faults only after all N workers have held its epoch | Chosen. The predecessor may finish on one worker, but then with the same confirmed faults. The cost falls on `spray inject`, where a person is present anyway |

Both are one rule: if finishing takes F answers, a successor fences N - F + 1 workers before it confirms a fault. A restart must not count as a successor, or a run that had lost a worker would refuse faults after it.
The record therefore names its lineage by the first epoch in that directory and the machine's id, never by an address. Keeping the epoch across restarts would be simpler, but two copies of a directory would then never fence each other.

The quorums count workers and do not name them, so that replacements work without a reconfiguration. They fail if more than `--expect-workers` run at once, and a partition gives each side enough.

## The tie goes to the reader after all

Two cases were left: the loss of the coordinator with exactly half of the workers needed a person, and two coordinators could both finish behind one moving address.

No rule removes both. To the half without the coordinator, a partition looks like the loss of the other half; to the half with it, like the loss of half of its workers. If both losses are survived, both sides of that partition finish.
Behind one address the same holds for a coordinator that has lost most of its workers. A lease or a witness outside the cluster could decide, and the product needs neither so far.

But a second finisher is harmless if it has the same faults, because the simulation is deterministic: it costs only machine time. What must be exclusive is confirming a fault. So a write now needs a strict majority, and reading and finishing need half.
The loss of either of two zones is then survived, and the cost again falls on `spray inject`, which is refused with exactly half until a worker is replaced. Two finishers can still differ by a fault whose command failed and said that the run may have it.

Half is enough only of the count that the writer used. A coordinator that never had more than three of four expected workers confirms on two, so its successor still needs three.

## Which run an empty directory continues

State directories are shared, and a supervisor always passes `--resume`. Matching by scenario checksum alone would give a baseline run the faults of a neighbor with the same scenario.
Matching also by the `--join` address was dropped for the same reason: consecutive batch jobs use one address. The rule is the same scenario, and either the same directory name or a worker that is waiting for that run.

A record outlives its run if its worker is away at the end, or if the run was replaced with `--overwrite`. A run that finishes in either situation leaves a tombstone, only if faults are involved;
otherwise the state directories end up empty.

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

Each version is its own file, and a worker lists the directory after it writes. A lock would let one paused worker block all that share the directory.

## Checks

The campaign in `tests/system/cli/cluster_takeover_test.py` passed 24 further seeds with 120 confirmed faults. Each fault is followed by a destroyed, killed, terminated or paused coordinator or by a power cut,
and in 60% of the cases by a worker with an old or empty disk. In a partition that left the old coordinator one worker of three, it refused both injections and exited; its successor's files equalled one process's.

Two mistakes showed only in such runs. Saving the epoch at once also saved the writer's state, which cut a foreign row from writes.csv before the check that should have reported it; the epoch now waits for the next checkpoint,
and until then a resume asks for a quorum that it may not need. And every later run of an abandoned scenario left a tombstone of its own.

## Zones

The second copy went half the ranks away, which is a guess about failure domains: ranks follow the order of the joins. With `--zone` the first two targets are in another zone, starting at the
member's index within its own, so that they spread evenly. Scanning from the old target for the first member of another zone would have sent a whole rack's copies to one machine.

[survivor-replay.md](survivor-replay.md) has the recovery without a spare.
