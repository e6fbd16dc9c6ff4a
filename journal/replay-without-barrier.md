# A catch-up without the barrier

## Problem

On 32 machines of 8 cores, a lost owner stalled the main job for 5 to 12 s, and a move of leaves for 1 to 5 s. [The survivors' replay](survivor-replay.md) repeated every round since the checkpoint at the whole cluster's barrier.
Such a round took 17 to 47 ms, of which a restored leaf computed for 7. The targets were 3 s and 1 s.

## Options

Only the chosen ones were built. The others' figures are estimates for 200 rounds.

| Option | Result |
| --- | --- |
| A barrier among the restoring owners alone | The lost leaves send to each other in every round, so 16 machines still wait for their slowest. On eight machines such a round had taken 17 ms: 3.4 s |
| All lost leaves on one machine | Two or three leaves for each thread, and a barrier among its threads: 3 to 5 s |
| Log each leaf's input at its receiver as well | Serves moves, at twice the memory, and is lost with the owner |
| Mirror the batches between an owner's own leaves on the next owner (chosen) | Every lost leaf's input is then logged, and each runs alone: 1.4 s. It adds 1/32 to the traffic |
| Send the logs as one large round of the exchange | An owner that gives up all its leaves has no rank in the new epoch, and that is the usual move |
| Push them on connections of their own (chosen) | The old epoch has stopped by then, so the log needs no lock |
| Move a leaf's live state | No replay, but the pause holds the compression, the transfer and the decoding, and the leaf's log has to follow for the next loss |
| Restore in the background, and replay in the pause (chosen) | The pause holds the 20 to 40 rounds for which the checkpoint was stored and restored |
| Replay in the background too | Would save another 0.2 to 0.8 s of a move. It needs a log that is read while it grows, and leaves at different rounds |

## Design

| Question | Choice | Why |
| --- | --- | --- |
| Where does the replay end? | Two rounds before the earliest source's own | The last round delivers the kept leaves' input, in halves if they are ahead. The one before has a logged merged status, whose packet counts check the replay |
| How do the owners agree on that round? | All new owners get the same numbers from the sources, and one exchange confirms them | If one missed an input, the others restore their leaves again. A second exchange before the replay would make all wait for the slowest restore |
| The end of a step | The replay stops there unless the step is committed | No result leaves an owner before a check |
| Does a loss move other leaves? | No longer | Their input from the lost owner is in no log. The next checkpoint moves them |
| Where do the lost leaves go? | No longer to their images' holder | It would take eight of them, and a leaf's logged input is several times its image |
| How does a mirror travel? | On its own connection, one message at a time | In the exchange it would delay the round, and put that link above the size up to which stalled messages are copied |
| When is a silent owner lost? | 0.4 s after its neighbors' reports, unless it answers the coordinator, which now asks it | The earlier wait for a missed report took up to 2 s, more than a false verdict now costs. Its leaves are restored meanwhile |

Leaves that have caught up are now kept through a second loss; before, only a checkpoint made them safe. An owner that is stopped during its restore keeps its other leaves too.

## On 32 machines

The main job, one run of each build on the same machines, with the right digest and writes.csv. A stall is the time between the starts of the old epoch's last round and the next new one, by the median owner.
The earlier build's moves stalled it for 1.2, 2.3 and 4.1 s. Its losses were not repeated on these machines.

| Event | Leaves | Rounds | Until the epoch | Restore and input | Replay | Rounds at the barrier | Stall |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Power loss | 16 | 134 | 0.50 s | 0.82 s | 0.93 s | 0.17 s | 2.4 s |
| Power loss | 19 | 196 | 0.64 s | 0.98 s | 1.38 s | 0.11 s | 3.1 s |
| Move | 35 | 17 | 0.07 s | 0.13 s | 0.19 s | 0.10 s | 0.5 s |
| Move | 40 | 37 | 0.05 s | 0.33 s | 0.28 s | 0.12 s | 0.8 s |
| Move | 39 | 40 | 0.05 s | 0.16 s | 0.29 s | 0.08 s | 0.6 s |
| Move | 48 | 39 | 0.05 s | 0.65 s | 0.84 s | 0.15 s | 1.7 s |

So one loss of two and one move of four missed their targets. A reset of its connection revealed each lost machine, so the detection of a silent one was measured only on local workers: 0.48 s from the reports to the epoch.
The first round after a catch-up also took 0.1 to 0.2 s longer than others.

| Change | Its own gain |
| --- | --- |
| The replay without the barrier | 7 ms a round on the slowest new owner, where the barrier had made it 17 to 47 on other machines |
| The restore in the background | 0.4 to 1.4 s of each move passed while the rounds continued |
| Eight images in transfer and on the disk at a time, instead of three and one | The median owner's storing took 1.0 s instead of 1.2, and a checkpoint was on disk after 4.3 s instead of 4.8, by the medians. That is within the hosts' drift |

## Wrong guesses

- I expected the concurrent writes to cut the storing to a third. The last machine is one whose host withholds its cores, and each of its waits for the disk is long however many overlap.
- I expected the logged input to be the slow transfer. It had arrived before the images on 14 of 16 new owners: a restore took 0.2 s of CPU time, but up to 0.8 s in all, presumably because one holder sends all of a lost owner's images.
- The first mirror queued its messages without a limit, which a slow link would have turned into a leak.

## What stands in the way

- The replay is at its limit, one thread for each leaf. Its length is the checkpoint's age, up to 26 s here, because the interval is three times the slowest machine's storing time and starts again with each epoch. Each further checkpoint costs the run 0.5 s.
- Spreading an owner's images over several holders would shorten the restore, but more pairs of losses would then destroy both copies of an image.
- A move lasts as long as its slowest new owner needs. In the move of 1.7 s, one machine took 2.7 times as long as the median one.
- Two owners that are lost together still catch up at the barrier: no log has the batches between them.
- A checkpoint's pause is unchanged. zstd is two thirds of it, and could run beside the rounds for 21 MB of memory a leaf; that would save an estimated 2 s of a run.
