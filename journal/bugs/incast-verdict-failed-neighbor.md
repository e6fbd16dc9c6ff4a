# Neighbors that sent nothing made P4 `held`

- **Found by** two independent tests of [the leaf shares](incast-verdict-leaf-capacity.md), which caused it: the four scripts `verdicts-p4-held-by-*`.
- **How it showed.** An incast at 3.3 to 4.1 times the fair share was `held` if another host of the receiver's leaf had crashed or was paused, if that host's senders were cut off, or if they used `overlap`.
- **Cause.** The fluid model gave a full share to each connection with posted bytes, whether it could send or not.
- **Two repairs that were not enough.** 5ba5f84 left out partly placed writes, and 2821d70 all steps with faults outside the spines and fabric links. The second test then found the last two cases.
- **Fix.** The leaf shares are undone. A sound model needs the bytes that each neighbor really received during the incast.
- **Tests.** `FailedWriteToANeighborExcusesNoLaterWrite` and `StoppedNeighborTakesNoShareOfTheLeaf` in `metrics/incast_test.cpp`.
