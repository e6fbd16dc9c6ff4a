# A replay by survivors reported a divergence that did not exist

Found by an independent test of 0.4.0.

## Symptom

With core links of 300 ns beside links of 1 us, 4 of 5 replays logged "the replicas of a rank have diverged" and rolled back. The files stayed right.

## Cause

A leaf with held packets reported a negative time for its next event, and an emission sets that time to 0. The merged time therefore depended on how the leaves were grouped.

## Fix

A leaf's next event is never before time 0. 5 of 5 replays then caught up.

## Test

`DeterminismTest.GroupingOfLeavesChangesNoStatusWithShortCoreLinks`.
