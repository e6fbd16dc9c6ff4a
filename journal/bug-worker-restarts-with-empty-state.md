# Open: a worker that keeps restarting with an empty state directory can end a run

- **Found** while fixing `cluster/flapping-worker-ends-run`, whose fix does not cover it.
- **Cause.** The history of losses follows a worker's id or its state directory. Such a worker has a new one of both each time, so it is never quarantined, and the run ends with status 3 after 30 attempts. A sweep's pool has the same limit. `--resume` continues.
- **Not fixed.** The machine as the identity was rejected, because it would quarantine that machine's healthy workers. Untried: apply a machine's history only to workers that join later.
- **Expected-failure test.** `KnownIssueRestartTest.AWorkerThatKeepsRestartingWithAnEmptyStateDirectoryIsLeftOut`.
