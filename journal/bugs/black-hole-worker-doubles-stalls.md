# A worker that lost its large packets stalled the run for longer each time

- **Found by** an independent test of the cluster: `cluster-black-hole-worker-doubles-stalls`.
- **How it showed.** One of two workers lost its packets above 1,400 bytes to the coordinator. With `--worker-timeout 500ms` the run stalled six times, for up to 16 s, and took 39 s instead of about 10. That needs a checkpoint between the losses, so not every run shows it.
- **Cause.** Its small join request passed, so it got leaves again, with twice the timeout. Each checkpoint cleared its losses before they reached a quarantine.
- **Fix.** Only a step's results from that worker clear its timeouts, or the loss of all members. The third quarantines it for ten times its next timeout.
- **Rejected.** Counting every loss across checkpoints: a disconnection costs no stall, and rare ones in a long run must quarantine no worker.
- **Cost.** A healthy worker that is paused three times within one step is left out for 8 minutes by default, unless the run needs its memory. A [later fix](paused-workers-quarantined.md) limits that to pauses at the end of a step.
- **Not examined.** The independent test's case with six machines and spares.
- **Tests.** `RollbackTest.AWorkerThatTimesOutThreeTimesWithoutAResultIsLeftOut` and `TimeoutsOfAllWorkersAtOnceQuarantineNone`.
