# A neighbor's failed writes made P4 `held`

- **Found by** an independent test of [the leaf shares](bug-incast-verdict-leaf-capacity.md), which caused it: `verdicts-p4-held-by-failed-neighbor-writes`.
- **How it showed.** Long after a host of the receiver's leaf had crashed, an incast at 3.3 to 4.1 times the fair share was `held`.
- **Cause.** The fluid model carried the whole size of each write that had placed one packet, also after the write had failed.
- **Fix.** It carries only wholly placed writes.
- **Not chosen.** Ending a failed write at its completion: one that times out competes for nothing during the timeout, so it would still excuse a miss.
- **Cost.** A write that competes for the leaf's links and fails later is not counted, so the verdict is then as strict as without the leaf shares.
- **The same mistake elsewhere** (`verdicts-p4-held-by-paused-neighbor`). A paused or flapping neighbor, or one whose senders are down, kept its share too. The leaf shares are now undone for steps with any fault
  but those of spines and fabric links. There the earlier false `broken` remains: `KnownIssueIncastVerdictTest`.
- **Tests.** `StoppedNeighborTakesNoShareOfTheLeaf` and `IncastTrackerTest.FailedWriteToANeighborExcusesNoLaterWrite`.
