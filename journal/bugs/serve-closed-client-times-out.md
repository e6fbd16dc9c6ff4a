# Writes to a closed client ended with `TIMEOUT`

**Found by** an independent test of the fixes to `spray serve`. Script: `serve-closed-client-times-out`.

**Symptom.** A write that was posted 0.5 s after its receiver had closed ended with `TIMEOUT` after 12 us, if the cluster had rolled back (a regression)
or the NIC had a new client (also in 0.2.0). It cannot have been delivered, so the status must be `INVALID_KEY`.

**Cause.** In both cases the NIC has another boot count than the write expects, and that rejection is reported as a timeout. The gateway also converted
every status for a replaced receiver, and for a receiver that closed with unconfirmed placements from the same NIC, whenever the write was posted.

**Fix.** The gateway notes for each write whether its receiver had closed when the write arrived. No process can get such a write's bytes, so it ends with
`INVALID_KEY`, unless it was flushed or its own host crashed. Repeating the close in each epoch, as suggested, would have fixed only the first case.

Writes to a dead client keep `TIMEOUT` when its NIC has a new client.

**Cost.** One bit for each client that has ever attached.

**Tests.** `RollbackTest.RejectsWriteToClosedClient` and `ClientFailureTest.RejectsWritesToClosedClientWhoseNicHasSuccessor`.
