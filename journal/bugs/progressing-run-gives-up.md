# A run gave up although each attempt reached a later checkpoint

Found by an independent test of the cluster (`cluster/progressing-run-gives-up`).

**Cause.** An epoch counted as fruitless unless it passed the furthest time so far, which a restart from time 0 does not lower.

**Fix.** A checkpoint that is later than the epoch's start also restarts the count.

**Test.** `RollbackTest.OnlyEpochsWithoutALaterCheckpointCountTowardsGivingUp`.
