# Nothing detected a run in which every owner waits

An independent review named this as a lead. No input is known that causes such a deadlock.

**Cause.** A worker's watchdog does not count the time that it waits for a peer, and keepalives continue, so a lost message would stop the run for ever.

**Fix.** Progress reports say whether the owner waits for the others. If all do, and no round ends for ten timeouts, the coordinator rolls back.
It counts its own checks, so a stopped or busy coordinator does not trigger it. The limit doubles each time, because a very slow link looks the same.

**Test.** `RollbackTest.AnEpochEndsIfEveryOwnerWaitsForTenTimeouts`. It was not shown with real processes.
