# A receive without a source outlived its only peer

- **Found by** an independent test.
- **How it showed.** It waited for the group's timeout, by default 30 minutes.
- **Cause.** Nothing checked the peers of an undirected receive.
- **Fix.** After 250 ms, and then as often, the group checks every peer. The receive fails when all have ended. One ended peer is not enough, since workers may exit while a server receives from the others.
- **Test.** `GroupTest.ReceiveFromAnyRankFailsWhenEveryPeerHasEnded`, and `SlowExitTest` in torch_test.py.
