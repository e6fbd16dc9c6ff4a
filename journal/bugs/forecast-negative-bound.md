# A forecast of a positive loss had a negative bound

Found by an independent test of 0.4.0.

## Symptom

With few samples the interval began below 0.

## Cause

It was symmetric.

## Fix

It ends at 0, unless the estimate itself is negative. The precision is tested on the half-width before that.

## Test

`TimelineTest.IntervalOfAPositiveLossHasNoNegativeBound`.
