# A worker that kept restarting postponed a run's start

- **Found by** an independent test of the cluster: `cluster-restarting-worker-delays-start`.
- **How it showed.** With one expected worker missing and another restarted every 3 s, the healthy ones were idle until `--join-timeout`.
- **Cause.** Each join restarted the wait for missing workers.
- **Fix.** Before the start, a join restarts that wait only if more workers are connected than at the last such join, or if most of those were lost.
- **Rejected.** Counting only a new maximum: after a launcher had restarted all workers, the run would start with the first few, and a resume without the holders of its images.
- **Test.** `StartPolicyTest.OnlyARestartOfMostWorkersPostponesTheStart`.
