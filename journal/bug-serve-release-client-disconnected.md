# `spray serve` disconnected a client of 0.2.0

**Found by** an independent test of the fixes to `spray serve`. Script: `serve-release-client-disconnected`.

**Symptom.** The library of 0.2.0 posted 64 MiB to each of 72 peers, and all writes ended with `HOST_CRASHED`. This was a regression.

**Cause.** The gateway enforced the client's new window of 4 GiB, which that library does not have.

**Fix.** The check is gone. Pausing the reads of such a client would also pause its confirmations, so two of them that write to each other would deadlock.
A check for the newer protocol version alone would protect nothing, because a client states its own version.

**Cost.** The workers hold up to 16 MiB plus one write for each peer of such a client, as in 0.2.0.

**Test.** `BackPressureTest.AcceptsWritesBeyondClientWindow`. It replaces `RefusesWritesBeyondClientWindow`, which required the bug.
An independent check found the replacement right but less strict: only the library now enforces the window, for every version. It also noted that no test attaches as version 2.
