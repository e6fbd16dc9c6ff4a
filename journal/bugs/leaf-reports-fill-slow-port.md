# Reports to the leaf arbiter kept a slow port from sending data

Found by an independent test of the operator's tools.

## Symptom

On an oversubscribed leaf, a NIC whose port was degraded to 10 Mbit/s never sent its one packet and never timed out. The run ended as stuck.

## Cause

A report was due whenever the port became free, since one header took longer than the report interval. It has priority, so the port was never free for data.

## Fix

A NIC sends at most four reports between two of its data packets or ACKs. That also bounds the replies on a slow link towards it, which a test of the NIC's own backlog would not.

## Test

`RegressionTest.LeafReportsDoNotFillSlowPort`, for a slow sender, arbiter, receiver and plane.
