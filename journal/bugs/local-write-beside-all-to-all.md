# A write inside a leaf waited for an all-to-all

Script: `transport-local-write-waits-for-all-to-all`. Found by an independent test of this release's transport fixes.

[An earlier fix](oversubscribed-regressions.md) kept the local members of an all-to-all from taking idle ports, but did so for every local peer of the NIC. A write of 64 MB beside an all-to-all on 8:1 leaves
made the step take 1,550 us instead of 1,086. The rule now applies only to connections whose pending writes all have the hint, and the step takes 1,090 us.

The flag is the connection's and not the current write's, since the other write can be queued behind the all-to-all's write to the same peer.

Test: `LoadSharingTest.LocalWriteBesideAnAllToAllTakesTheIdlePorts`.
