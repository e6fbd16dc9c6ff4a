# Stopped or dead peers filled a client's window, and blocked its other peers

**Found by** an independent test of the fixes to `spray serve`, as a lead without a script. The regression test confirmed it.

**Cause.** All peers share the client's window of 4 GiB. A write to a stopped peer keeps its share for up to `--worker-timeout`, and one to a dead peer
for `transport.timeout`.

**Fix, in part.** Each peer may have 2 MiB outstanding although the window is full.

**Still open.** A larger write waits until a peer continues or fails. A write is uploaded whole, and the workers hold its bytes for the stopped peer.
Admitting one write of any size for each peer would let 1 GiB to each of 100 peers take 100 GiB there. A full fix needs a NIC that fetches source bytes as it sends.

**Tests.** `WriteTrackerTest.AdmitsReservedSizeOfEachPeerAtFullClientWindow`. Expected failure:
`KnownIssueWriteTrackerTest.AdmitsLargeWriteBesidePeersThatFillClientWindow`.
