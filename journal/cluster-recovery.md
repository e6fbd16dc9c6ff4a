# Recovery from lost machines

## Problem

At 1,000 machines some always fail, and the result must not depend on which. Every round needs every
owner, so one loss stops the run.

## Options

| Option | Verdict |
| --- | --- |
| Log every message and replay only the lost leaf | Built later: local-recovery.md. The verdict at the time: a leaf of meridian receives about 0.35 MB a round, 0.5 GB a run, and the others still wait while it replays. It saves CPU time that nobody else can use. |
| Every worker rolls back to a common checkpoint | Chosen. The rounds are already a barrier, so a consistent cut is free, and the simulation is deterministic, so repeated steps can simply be dropped. |

## Decisions

- **An epoch is a set of connections.** The first design kept connections across epochs and tagged
  each message. Closing them instead needs no drain, no ready/start handshake and no queue of messages
  from a future epoch. At 256 machines a new epoch starts 0.1 s after a loss is noticed.
- **Images are named by their checksum, and only the coordinator's record lists a checkpoint.** Empty,
  stale, foreign and corrupt directories are then one case: the file is not there or does not verify.
  A worker lists its files when it joins. A stored directory id was rejected: cloned machines share it.
- **Directives ride on rank 0's round summary.** A checkpoint or an injected fault reaches every owner
  at the same boundary, and the coordinator stays off the rounds' path.
- **Timeouts count ticks, not wall time.** Otherwise a coordinator that was stopped for 10 s wakes up
  and evicts everyone.
- **Link failures wait two keepalive intervals** for a lost worker to explain them. What remains is
  covered greedily: on real machines, cutting one worker from 40 others quarantined that one alone.
- **An injected fault can invalidate a checkpoint.** Found by reading, not by a test: a run that has
  fallen back to time 0 takes a fault at 20 us; a holder returns; the run jumps to the checkpoint at
  100 us, which lacks the fault. A checkpoint now stores its fault horizon and is dropped in that case.
- **A checkpoint that lost its holders is kept until it is overtaken.** On real machines an owner and
  the holder of its copy were cut off together. The run fell back to time 0, and its first new checkpoint
  (2.2 ms) replaced the one at 50.5 ms two seconds before both returned. The coordinator now remembers
  the further one, in memory only: losing it costs time, never an answer.

## The cost of a checkpoint

One full-size meridian leaf; its image is 18 MB.

| Version | Pause, development machine | Pause, one-core VM |
| --- | --- | --- |
| Serialize into a vector, then zstd -1 | 0.67 to 0.73 s | 1.3 to 2.0 s |
| Stream into zstd -1 | 0.20 to 0.26 s | 0.5 to 0.8 s |

The wrong guess was that compression dominated; two thirds were page faults on the growing vector.
The interval went from 12 to 16 s when a trace showed that the copying costs as much as the pause: 0.65 s
of slowed rounds beside a pause of 0.6 s.
Compressing in the background would gain nothing on one core, where every owner does it at once.

## The campaign

After the exchange was rewritten, four failures had a test under `cube`. The others ran on 2 to 7 workers, most of them
with direct routing. And workers on one machine count as equally fast, so no local test had moved a leaf by measured speed.
The campaign gives each worker a network namespace and a host name, which also allows real partitions in either direction,
and runs every failure under every routing. It found no wrong result and no hang. It and a reading of the code found three
ways to lose time:

| Fault | Change |
| --- | --- |
| A restore that could not connect to a holder reported a missing image, and the coordinator erased the checkpoint. Refused connections during one recovery sent the run to time 0 with every copy intact. | The fetch asks again for two link timeouts, which outlasts the coordinator's verdict on a partition. A failed restore forgets only the holders that it asked, so a holder that returns is still of use. A corrupt file is removed, or its worker would offer it at every join. |
| The loss of a spare does not end the epoch, so each image that was meant for a silent spare waited 9 s at every checkpoint, and the interval grew to six times that. | A peer that has failed a request is asked last for the rest of the epoch. |
| While new connections were refused, a checkpoint with one copy replaced one with two, and then that copy's owner was killed. | None. Refusing such a checkpoint would leave a cluster with one usable disk without any, and keeping both adds a third live checkpoint for a case that needs two faults. |

The end of a quarantine could also make the run jump ahead, as a join does. It was left out: if the partition lasts, each
attempt would discard the progress that the run has made since time 0.

## An unreachable holder is a failed link

The first change in the table assumed that a partition also breaks the links between owners, so that the coordinator ends
the epoch before the fetch times out. That was wrong: a fetch opens a new connection, and the links are already open. On a
loaded machine, the cube campaign began to drop SYN packets between workers just after a change of roles, when the links were
open and one owner was still restoring. No link failed. After 5 s the owner sent `RestoreFailed`, which did not distinguish
a timeout from a missing image. The coordinator forgot both intact copies and restarted from time 0. Only a join records a
copy again, and the holders had never left.

`RestoreFailed` now lists the holders that never replied. The coordinator forgets the others' copies, and treats each listed
holder as a failed link.

| Option | Verdict |
| --- | --- |
| Retry the fetch for longer | Rejected: a permanent cut would stop the run. |
| Start the same plan again | Rejected: a permanent cut would use up the 30 attempts and fail the run. |
| Report failed links | Chosen. With two unreachable holders, the vertex cover picks the owner, and its leaves move. It had been rejected earlier, because a run that needs the quarantined worker's memory would repeat the restore. A failure with an end that is already quarantined therefore forgets the copy. |

`tests/system/cli/cluster_restore_test.py` drops only one owner's SYN packets. Before the change the run restarted from time 0;
now it quarantines that owner and continues from the checkpoint. With a single holder, the tie usually quarantines the holder,
and the run still restarts from time 0.

The same campaign log showed 13 of 14 workers quarantined over three epochs. That is a separate effect, and intended: the
filter stays until a checkpoint begins, so no new epoch could open a link, and only a single owner could run. It lacks the
other workers' images, so such a partition still ends at time 0.

## Bugs that the tests found

- On real machines, a power loss on the coordinator left scenario.toml empty, because only the CSV
  files and the record were synced, and `--resume` refused the directory as not a run's. `kill -9`
  keeps the page cache, so no local test had shown it. They now empty that file too.
- A stopped network thread left its channels open, because their handlers refer to them. It showed as
  a 3 s wait at the end of in-process runs.
- The engine reordered two fields of its packet record, and the decoder's positional initializer
  swapped port and plane. The decoder's range check stopped the run instead of giving a wrong digest.
- The first test of a failure during a checkpoint watched a directory that holds no copies, and so
  never saw one in progress.
