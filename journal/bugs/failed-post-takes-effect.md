# A post that returned -FI_ENOMEM took effect

Found by an independent test.

## Symptom

With `SPRAY_ON_PEER_FAILURE=report`, a repeated `fi_tsend` arrived twice, and a failed `fi_trecv` consumed its message.

## Cause

Both allocate after the operation has taken effect, and the exception failed nothing.

## Fix

The messenger's [terminal state](../terminal-states.md), which also removes the entries of the failed call. `fi_av_insert` reserves its memory before the first name.

## Tests

`AllocationFailureTest.KeepsEveryPromise/FabricUdp`, whose full form shows it on 0.4.0.
