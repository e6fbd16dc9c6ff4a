# Replaying a lost owner's leaves without a spare

## Problem

With fewer than 64 workers there is no spare, and a spare would be expensive: 512 leaves take 31 machines of 8 cores three leaves a thread instead of two. So a loss rolled every owner back.

## Design

The first design had three mechanisms: a small exchange of its own among the replaying survivors, a merge of partitions, and a plan that starts from memory. The one that was built has only the last.
A new epoch starts at the checkpoint's round, as after a rollback, with new connections. For a leaf that stays with its owner, a log stands in until the rounds reach its state.

| Question | Choice | Rejected |
| --- | --- | --- |
| What is logged? | Each leaf's encoded batches and status, those for the owner's own leaves included | The messages, as for a spare. They mix source leaves, lack the local batches and are addressed to ranks, so no leaf could leave a living owner |
| How do the owners agree on the round at which they stopped? | They do not. Each catches up with its own leaves. Two differ by one round at most, so an owner sends everything from two rounds before its own | A query by the coordinator, with one more state in which a worker can be lost |
| Where does a stopped owner stop? | Always after running a round, before its result. Its leaves then hold no batch of that round, and the logs resend all | Also after a result: a checkpoint may or may not have moved the batches into the leaves |
| How does the controller follow? | The logged statuses merge with the replayed ones into the original status, which is compared with a logged checksum | Logging the merged summaries: the last one is missing on some owners |
| A fault was injected since the checkpoint | Roll back | Replaying it needs a second model, since the kept leaves' one has the fault already |
| Who decides what is kept? | The coordinator, from each owner's last report of its log. An owner that cannot comply reports that, and all roll back | |

A move of leaves, to a worker that has returned or off a slow one, uses the same path, so only the moved leaves are restored.

The log is as large as the traffic since the checkpoint. A sweep's checkpoints are minutes apart and its memory is planned tightly, and local workers share the user's memory, so neither keeps one.

## Checks

46 runs of random scenarios and of the main job's traffic, on two to five workers with one to four threads, lost up to eight workers each at random times. About 100 epochs kept leaves. Every finished run had one
process's digest and CSV files, and none diverged or fell back. One run of 340,000 nearly empty rounds exceeded the script's 120 s on a loaded machine, while it was still advancing.

The first version moved a survivor's leaf for nothing: a lost leaf's first preference was the holder of its image, and competed with that holder's own leaves. It now chooses after them.

## On 32 machines: the first attempt

It was the default for half an hour. The main job on 32 machines of 8 cores, in this order, one run each:

| Run | Logs | ms a round | Steal time of the worst machine |
| --- | --- | --- | --- |
| Default checkpoints, on fresh machines; stopped after 140 s | Yes | About 125 | Not recorded; 13% on the coordinator's |
| The first 13 s, no checkpoints | Yes | 52.6 | 27% |
| The same | No | 37.2 | 16% |
| The whole job, default checkpoints | No | 51.1; 42 between seconds 15 and 50 | 12 to 38% |
| The first 33 s, default checkpoints | Yes | About 75 | 33 to 53% |

I had estimated 3 to 5%. The copy is small, and the share of the packing did not grow. Steal time did, so the likely cause is the host's first touch of the logs' memory, 30 MB/s on each machine, which every round waits for on the worst one.
That is not proven, and the hosts drift. It also feeds back: slower rounds stretch the checkpoints, here to 20 s until they were on disk, the interval is three times that, and the logs grow on.

A power loss in the last run, 21 s after a checkpoint had been committed but 29 s after its state, stalled it for 17.3 s. A rollback would have repeated those 29 s, or about 19 s at its own pace, plus the restore. So nothing was gained, and the target of 5 s is missed:

- The catch-up took 47 ms a round, not the 15 that one leaf and a barrier suggest. The planner also dropped a slow machine, so 56 leaves moved. The barrier's tail stays as long as in any round.
- With two leaves a thread, replaying one can at best halve a round.
- The 5 to 9 s until a checkpoint is on disk add to every replay. An owner stores its images one after another, and each is synced in 14 slices.

Try first: a fixed, prefaulted ring for the log; no move of other leaves in the epoch after a loss; and storing the images in parallel.

## The default, with a prefaulted log

The log now consists of segments of 2 MiB, which all threads touch before the first round and which each checkpoint frees for reuse. On eight machines an owner then had no page fault in most intervals.
[Smaller images](checkpoint-images.md) allow an interval of 8 s. An owner that was killed 5 s after the last checkpoint's state stalled the run for 2.5 s, at 17 ms for each repeated round against about 50. A move of 16 leaves stalled it for 1.4 s.

The epoch after a loss still moves other leaves too. They replay on threads that would be idle, so that is the cheapest time for it.
One machine keeps no logs by default, since they exclude the [shared outboxes](shared-outboxes.md), and neither does a sweep.

A real power loss is silent, and the timeout alone would cost 6 to 8 s. The neighbors' reports of silence, which start a spare's replay, now end such an owner's membership after 1.5 to 2 s. Unlike a spare's replay, that is not harmless if the owner was only paused:
it costs the replay, and a move back. So it waits about as long as a replay takes, and that worker's next wait is twice as long.

[A later design](replay-without-barrier.md) takes most of these rounds off the barrier, moves no other leaf after a loss, and shortens that wait.
