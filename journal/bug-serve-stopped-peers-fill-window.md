# Stopped or dead peers filled a client's window, and blocked its other peers

**Found by** an independent test of the fixes to `spray serve`, as a lead without a script. The regression test confirmed it.

**Cause.** All peers share the client's window of 4 GiB. A write to a stopped peer keeps its share for up to `--worker-timeout`, and one to a dead peer
for `transport.timeout`.

**Fix, in part.** Each peer may have 2 MiB outstanding although the window is full.

**Still open.** A larger write waits until a peer continues or fails. A write is uploaded whole, and the workers hold its bytes for the stopped peer.
Admitting one write of any size for each peer would let 1 GiB to each of 100 peers take 100 GiB there. A full fix needs a NIC that fetches source bytes as it sends.

**Tried and undone: split writes** (commit 5942382). At a full window, a large write went in parts of 1 MiB, one at a time, and the gateway restored its size at the receiver.
That ended the wait, but an independent test of the clients (`v2-clients-split-write-reused-key`) found a false success. A revocation fails only writes that are in progress in the transport,
and between two parts there is none. A receiver revoked its region after the first bytes of 64 MiB, and registered other memory with the same key. In 2 of 5 attempts the sender got `SPRAY_WRITE_OK`,
with 1 MiB in the old region and 63 MiB in the new one. That is worse than the wait. Another attempt must bind all parts to one registration, for example with its number in the transport's key.

**Tests.** `WriteTrackerTest.AdmitsReservedSizeOfEachPeerAtFullClientWindow`. Expected failure:
`KnownIssueWriteTrackerTest.AdmitsLargeWriteBesidePeersThatFillClientWindow`.
