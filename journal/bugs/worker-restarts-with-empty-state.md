# A worker that kept restarting with an empty state directory ended a run

- **Found** while fixing `cluster/flapping-worker-ends-run`, whose fix did not cover it.
- **Cause.** The history of losses followed a worker's id or its state directory. Such a worker has a new one of both each time, so it was never quarantined, and the run ended with status 3 after 30 attempts. A sweep's pool had the same limit.
- **Fix.** A new worker takes the history of a lost one that nothing has replaced yet: the one with its state directory, else one of its machine, else the last. Connected workers never inherit, and each lost worker has one presumed successor.
  That successor gets a copy of the history, so a worker that does return still has its own. The sweep's pool does the same, by state directory or else the last loss.
- **Rejected.** The machine as the identity: it would quarantine that machine's healthy workers, and a new container has a new machine id too.
- **Measured.** Beside one healthy worker, another was killed every 0.35 s and restarted with a new directory. Before, a run and a sweep ended with status 3, after 48 and 68 epochs; now both finish, in 4 and 7.
- **Cost.** A healthy worker that joins while a quarantined one is away is left out in its stead, unless the run needs its memory: for ten worker timeouts in a run, and for two in a sweep's pool. If it completes that worker's third loss, the backoff applies.
- **Tests.** In `RollbackTest`: `AWorkerThatKeepsRestartingWithAnEmptyStateDirectoryIsLeftOut`, `AWorkerThatKeepsRestartingOnANewMachineIsLeftOut`, `ReplacementsOfDifferentWorkersAreNotQuarantined` and `AWorkerKeepsItsLossesIfAnotherJoinsBeforeItsRestart`. `SchedulerTest.AWorkerThatKeepsRestartingWithAnEmptyStateDirectoryGetsNoRun`.
