# One post blocked an endpoint for 20 s

Found by an independent test.

## Symptom

30,000 scattered small writes and then 300,000 longer ones took 18 to 26 s in one call, and another peer's write timed out.

## Cause

Each longer write scanned all outstanding packed writes for an overlap.

## Fix

The packs are indexed by range once their scans have cost as much as the index would. The call takes 0.17 s.

## Tests

`PackedRangesTest`, `PackLimitsTest.SearchForOverlapsIsNotQuadratic` and `WriteFollowsTheIndexedPacksThatItOverlaps`.
