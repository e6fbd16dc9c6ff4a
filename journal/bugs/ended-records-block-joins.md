# The ends of earlier runs kept a worker from joining

Found by an independent test.

## Symptom

After about 317,000 injected faults in finished runs, a worker could join no run, and no log named the cause. No release had the bug.

## Cause

The end of a run keeps its faults and never expires. A join request had every record, and is dropped above 64 MiB.

## Fix

A worker omits the oldest ends beyond 48 MiB. For those runs it looks like a worker that has missed the end. Unfinished runs are always offered.

## Test

`RecordHolderTest.AnOfferOmitsTheOldestEndsThatExceedARequest`.
