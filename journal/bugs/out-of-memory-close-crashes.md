# The close crashed after a failed allocation

Found by an independent test.

## Symptom

SIGSEGV or a double free, in the close or on the progress thread, in 12 of 141 runs.

## Cause

The driver went on with tables of which only some had grown.

## Fix

The driver's [terminal state](../terminal-states.md). Its destructors were safe already. In the messaging layer, a matched receive could keep a region beyond its endpoint, and closing a memory region allocated in a destructor.

## Tests

`AllocationFailureTest.KeepsEveryPromise/ApiUdp`, whose full form shows it on 0.4.0.
