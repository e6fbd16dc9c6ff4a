# Pauses in one long step quarantined every worker

- **Found by** an independent test of the cluster: `cluster-paused-workers-all-quarantined`.
- **How it showed.** Each of three workers was paused three times in one step. All were quarantined for 80 worker timeouts, and the run continued on one.
- **Cause.** The fix for a [black hole](black-hole-worker-doubles-stalls.md) counted the timeouts of a worker that had no step to deliver.
- **Fix.** A timeout counts only while some owners have delivered a step and others have not.
- **Measured.** The pauses quarantine no worker. The worker behind a black hole is still quarantined at its third timeout in 8 of 8 runs, which take 9 to 11 s.
- **Test.** `RollbackTest.TimeoutsBetweenTheCheckpointsOfOneStepQuarantineNoWorker`. The black hole's test had this same history and so required the bug; its healthy owner now delivers a step before each timeout.
