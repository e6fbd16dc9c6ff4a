# Path MTU on UDP

## Problem and result

One refused send turned a plane's segmentation offload off for good. The kernel then fragmented every packet without a word,
and a path that dropped large packets gave only `timeout`. 1 MiB writes over veth pairs of MTU 1500; MiB/s, three alternating runs:

| Path | 9f93114 | Now |
| --- | --- | --- |
| Route MTU 1280 for 0.1 s | 241, 238, 287 | 3,087, 2,929, 2,405 |
| Route MTU 1280 | 120, 123, 112 | 1,914, 2,079, 1,884, and a warning |
| No offload; packets above 1,300 bytes dropped | Fails | 312, 226, 304, and a warning |

## Options

| Option | Why not |
| --- | --- |
| Set DF and fail the write with a clear error | Programs that worked slowly would stop, and a dip would fail them |
| Keep IP fragments, and warn | A sixteenth of the rate, and no help with a black hole |
| Change the transport's MTU | Sequence numbers count packets, so it cannot change under an outstanding write |
| **Cut packets into equal UDP datagrams in the driver** | Kept. It costs 80 bytes for each fragment, and a copy at the receiver |

The last fragment overlaps its predecessor, because a shorter one would end each offloaded message. A receiver that only sends ACKs sees no
loss and could never find a black hole, so control datagrams stay within 1,280 bytes.

Probes start only after a reported loss: sent at first contact, they would add to an incast. Each round has a number, because a reply starts
the next round, and a network that duplicates replies would otherwise multiply the rounds.
