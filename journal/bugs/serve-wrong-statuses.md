# Wrong statuses on `spray serve`, and an idle clock that ran too fast

**Found by** independent tests of `spray serve` and of its clients.

| Script | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `clients/dead-client-invalid-key`, `serve/dead-client-answers-after-rollback` | After a rollback, a write to a dead client ended with `INVALID_KEY` | The restored NIC answered again: a new epoch heard only of attached clients | The gateway remembers the crash, and repeats it in each epoch | `RollbackTest.KeepsDeadClientSilent` |
| `clients/rejection-after-timeout` | `INVALID_KEY` behind a `TIMEOUT` | The gateway turns an unconfirmed success into a timeout, which the NIC does not know | The client reports a rejection behind a failure as `FLUSHED` | `WriteTrackerTest.FlushesRejectedWriteBehindTimeout`, `ClientFailureTest.ReportsNoRejectionBehindTimeout` |
| `clients/calls-succeed-after-serve-ends` | Connect, reset and a waiting registration succeeded after the end | They did not check for the failure | They do | `ClientFailureTest.FailsWritesAndCallsWhenClusterEnds`, `FailsRegistrationThatWaitsWhenClusterEnds` |
| `serve/idle-clock-runs-fast` | 19.4 s of idle time in 5 s, with links of 10 ms | The pacer waited for a step, and the round then ran the whole window in which the step ends | It waits for the step and a window | `ClockTest.AdvancesIdleClockAtWallSpeedAtMostWithLongWindows` |

`spray_revoke_memory` still succeeds after the end: no byte of the region can change, which is all that it promises.

**Cost.** The idle clock is up to a window per step slower than the wall clock: 3.96 s in 5 s with links of 10 ms.

`provider/closed-peer-reported-as-bad-key` has its cause in the provider: `INVALID_KEY` for a closed client is the documented status of `spray serve`.
