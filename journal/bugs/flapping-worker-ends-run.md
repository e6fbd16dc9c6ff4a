# One flapping worker ended a run

Found by an independent test of the cluster (`cluster/flapping-worker-ends-run`): a worker whose connection broke every second made the run end with
"30 attempts in a row failed", although two healthy workers could finish it.

**Cause.** It joined again within the 100 ms for which the coordinator collects losses, so every plan made it an owner. Only failed links between
workers led to a quarantine.

**Fix.** A worker that is lost three times between two checkpoints, while it runs a replica, is quarantined with the existing backoff. A new
process with the state directory of a lost worker takes over that history. Losses do not count if every member was lost, because the cause is then
at the coordinator. A worker's first such quarantine restarts the count of 30 attempts, so several flapping workers do not end the run either.

A worker that is restarted with a new state directory each time needed [another fix](worker-restarts-with-empty-state.md).

**Tests.** `RollbackTest.AWorkerThatIsLostThreeTimesBetweenCheckpointsIsLeftOut`, `AWorkerThatKeepsRestartingIsLeftOut`,
`LossesBetweenDifferentCheckpointsQuarantineNoWorker` and `LossesOfAllWorkersAtOnceQuarantineNone`.
