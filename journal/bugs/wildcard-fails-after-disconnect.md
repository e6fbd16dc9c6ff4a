# A peer's normal close failed receives from any source

Found by an independent test of the unreleased 0.3.0.

## Symptom

A fault-free MPI job aborted in `MPI_Recv(MPI_ANY_SOURCE)`, 5 s after a spawned worker had disconnected and exited.

## Cause

A liveness check to the closed worker timed out, and any failure of a named peer failed the wildcard receives. A credit or a receipt would have done the same.

## Fix

Only a lost operation of an application counts: a failed transmit in either direction, or a failed receive from that peer. The failure report has a second value for a lost transmit,
and is sent again if one follows the first report.

## Tests

`ProviderPeerFailureTest.KeepsReceivesFromAnySourceWhileNoOperationIsLost`.
