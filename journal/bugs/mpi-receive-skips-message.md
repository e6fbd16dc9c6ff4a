# MPI_Recv returned the next message in place of a lost one

Found by an independent test.

## Symptom

With little memory, a receive succeeded with message N + 1 in 12 of 32 jobs.

## Cause

The copy of an unexpected message threw. The channel failed, but a failed channel still buffers later records, so that no confirmed message is dropped.

## Fix

The messenger has a [terminal state](../terminal-states.md), which also applies the failure policy at once.

## Tests

`AllocationFailureTest.KeepsEveryPromise/FabricUdp`, whose full form shows it on 0.4.0.
