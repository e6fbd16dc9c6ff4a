# A write arrived twice after a failed post

Found by an independent test.

## Symptom

A receiver got two completions for one write whose post had returned `SPRAY_ERROR_OUT_OF_MEMORY`.

## Cause

`PostQueue` threw after the transport had the write and before it counted it, and the progress thread submitted it again.

## Fix

The driver's [terminal state](../terminal-states.md).

## Tests

`AllocationFailureTest.KeepsEveryPromise/ApiUdp`, whose full form shows it on 0.4.0.
