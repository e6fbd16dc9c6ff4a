# Stopped or dead peers filled a client's window, and blocked its other peers

**Found by** an independent test of the fixes to `spray serve`, as a lead without a script. The regression test confirmed it.

**Cause.** All peers share the client's window of 4 GiB. A write to a stopped peer keeps its share for up to `--worker-timeout`, and one to a dead peer
for `transport.timeout`.

**Fix.** Each peer may have 2 MiB outstanding although the window is full. A larger write then goes in parts of 1 MiB, one at a time, until its rest fits.

- Parts are taken from the end, so the first one checks the bounds, and a rejected write changes no byte.
- Only the last part has the immediate. Its command counts the earlier parts, and the sender's NIC reports the whole size with the connection's incarnation.
  The gateway gives that size to the next delivery of that incarnation, so a receiver of any release sees one write. A failed last part ends its incarnation.
- The queue of peers that waited for the window is gone, since every peer now progresses.

**The first attempt was undone** (commit 5942382). An independent test of the clients (`v2-clients-split-write-reused-key`) found a false success. A revocation fails only writes that are in progress in the transport,
and between two parts there is none. A receiver revoked its region after the first bytes of 64 MiB, and registered other memory with the same key. In 2 of 5 attempts the sender got `SPRAY_WRITE_OK`,
with 1 MiB in the old region and 63 MiB in the new one.

The receiver's NIC now numbers its registrations, and remembers which one took each source's latest first part. The packets of the later parts are rejected unless their key still names that registration.
Two bits of the incarnation mark the parts. A draft had one, and remembered the latest placement of any write. A review found that the next write can overtake the last part:
with another key it failed a valid write, and with a reused key it hid the revocation.
A check in the gateway would be too early, since the key can change while a part is in flight. Beside four stopped receivers of 1 GiB each, 20 of 20 writes of 24 MiB whose key was reused ended with `INVALID_KEY`
and left the new region unchanged. The 9 without a revocation arrived intact.

**Options not taken.** Admitting one write of any size for each peer would let 1 GiB to each of 100 peers take 100 GiB in the workers. Leaving stalled peers out of the window only moves the threshold.
A NIC that fetches source bytes as it sends would need a transport that can wait for them.

**Result and cost.** Four stopped receivers held 1 GiB each. Writes of 5 B, 40 MiB, 7 B and 3 MiB to a fifth arrived intact, with their sizes, in 880 us of simulated time; the line rate allows 460 us.
The same 40 MiB at offset 1 ended with `OUT_OF_BOUNDS` and changed no byte. One run.

**Tests.** In `WriteTrackerTest`: `AdmitsReservedSizeOfEachPeerAtFullClientWindow`, `SlowAdmitsLargeWriteBesidePeersThatFillClientWindow`, `AdmitsRestOfSplitWriteOnceClientWindowHasSpace`
and `FailsSplitWriteWithItsPart`. `AttachVersionTest.DeliversLastPartOfSplitWriteWithTheWholeSize`, and `RejectsLaterPartOfSplitWriteAfterItsKeyIsRegisteredAgain`, which fails on the first attempt.
`ChecksLaterPartOfSplitWriteAgainstItsFirstPartOnly` fails on the draft.
