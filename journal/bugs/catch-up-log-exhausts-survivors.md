# A catch-up's log exhausted a survivor's memory

Found by an independent test.

## Symptom

After the loss of an owner with 8 GB, the kernel killed a survivor with 190 MiB in 3 of 4 runs. A rollback needs 111 MiB.

## Cause

The log cannot be dropped while it stands in for the kept leaves, so its limit did not apply. The restored leaves added the lost owner's whole log.

## Fix

Beyond the limit, their output is no longer logged, and the log is dropped once the catch-up has ended. A further loss before the next checkpoint then restores that owner's leaves too.

## Test

`LeafReplayTest.TheRestoredLeavesDoNotOverflowTheLog`.
