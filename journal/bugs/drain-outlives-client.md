# A client's drains outlived it, and did not outlive a rollback

Found by an independent test of 0.4.0.

## Symptom

The next client of the NIC used 1 of 8 planes. After a worker's loss, a client used the plane that it had drained.

## Cause

Drains were only the simulated NIC's state: its reset kept them, and its checkpoint could lack them.

## Fix

They are the client's state, like its regions. The library sends absolute times, the gateway repeats them to a restored NIC, and a NIC that changes its client keeps only the scenario's drains.

## Test

`ServedTimeTest.NextClientOfNicHasNoDrainOfItsPredecessor`, `RollbackTest.KeepsDrainOfClient`.
