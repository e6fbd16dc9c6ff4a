# `spray serve` disconnected a client of 0.2.0

**Found by** an independent test of the fixes to `spray serve`. Script: `serve-release-client-disconnected`.

**Symptom.** The library of 0.2.0 posted 64 MiB to each of 72 peers, and all writes ended with `HOST_CRASHED`. This was a regression.

**Cause.** The gateway enforced the client's new window of 4 GiB, which that library does not have.

**Fix.** The gateway checks that window only from protocol version 3 on. Pausing the reads of an earlier client would also pause its confirmations, so two of them that write to each other would deadlock.

**A wrong first fix** removed the check altogether, because a client states its own version. That left no bound at all for a client that ignores its windows.
The gateway now checks the window of 16 MiB for each destination NIC, which every release has, for every version.

**Cost.** The workers hold up to 16 MiB plus two writes for each destination NIC of an earlier client.

**Tests.** `OutstandingWritesTest` has both windows. `AttachVersionTest` attaches with each protocol version.
