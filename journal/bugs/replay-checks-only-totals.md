# A replay without the barrier checked only its totals

Found by a review of the replay.

## Symptom

A catch-up compared the merged status only in its last rounds. A difference in an earlier round that left the cumulative counts equal would have gone unnoticed; 0.4.0 compared every round. No such difference was observed.

## Cause

A restored leaf runs its logged rounds alone, so nothing merges the statuses of those rounds.

## Fix

The counts of a status are sums over the leaves. Each owner adds a checksum that is linear in them, with a weight for each round and count, and the first round at the barrier compares the total with that of the logged merged statuses. It costs 8 bytes a round. The times in a status merge by minimum and maximum, and are still compared only at the barrier.

## Test

`LeafReplayTest.ADifferenceInOneRoundWithoutTheBarrierIsADivergence` in tests/unit/cluster.
