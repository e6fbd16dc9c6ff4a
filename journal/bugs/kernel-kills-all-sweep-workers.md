# A sweep stopped if the kernel killed all its workers at once

- **Found** while fixing `follow-up/oversized-run-kills-sweep-workers`, whose fix did not cover it.
- **Cause.** Runs that exhaust the memory can start on every worker before the first loss defers their combination. Nothing restarted a killed worker, not even one of `--workers`, so the sweep stopped with status 3. `--resume` started the same combination first again.
- **Fix.** A sweep restarts a local worker that a signal has ended. Other workers are their launcher's to restart; for those, `.spray-sweep` stores the deferred combinations, and `--resume` starts them last.
  If every remaining combination has lost workers, only the last is stored, so that one that was deferred by accident comes first.
  A child now closes its inherited descriptors before the coordinator goes on: it would hold the lock of the run that is being queued again.
- **Rejected.** A limit on restarts: the combination that used it up could keep an accidentally deferred one from ever running. A run's own limit of 30 attempts ends the loop.
- **Cost.** Each run of a combination that never fits has its worker killed 30 times, after the other combinations have ended, before it fails.
- **Tests.** `KilledWorkersTest` in `cli/sweep_test.py`, and `SchedulerTest.AResumeDefersOnlyTheLastOfAllCombinationsThatLostWorkers`.
