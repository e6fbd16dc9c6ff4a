# A receive succeeded with wrong bytes after an ignored error

Found by an independent test.

## Symptom

One failed allocation gave a libfabric receive wrong bytes before any call reported an error.

## Cause

The messenger ignored the result of the empty post that sends its ACKs, and the driver went on after the exception.

## Fix

The driver's [terminal state](../terminal-states.md). The messenger checks the result, and fails its channels.

## Tests

`AllocationFailureTest.KeepsEveryPromise/FabricUdp`, whose full form shows it on 0.4.0.
