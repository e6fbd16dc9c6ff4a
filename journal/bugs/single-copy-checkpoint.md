# A checkpoint with one copy replaced one with two

The project's own fault campaign had shown it, and [cluster-recovery.md](../cluster-recovery.md) records the decision to leave it: the loss of that one
disk sent the run back to time 0. It has no script.

**Cause.** Every checkpoint with at least one copy of each image removed its predecessor.

**Fix.** While the recorded checkpoint has an image with one copy, the record also holds the last checkpoint with two, and its images stay. A
rollback or `--resume` uses it if the newer one is incomplete. A run on one disk never has such a checkpoint, and keeps one as before.

**Cost.** One more checkpoint on the disks for that time. The record's new field is in the part that only the same build reads.

**Tests.** `RollbackTest.ACheckpointWithTwoCopiesOutlastsLaterOnesWithOne`, `TheFallbackCheckpointIsRemovedByOneWithTwoCopies` and
`TheFallbackCheckpointIsNotUsedAfterAFaultThatItLacks`.
