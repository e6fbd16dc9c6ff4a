# Workers that could not share memory never tried pipelining

Found by an independent test of 0.4.0.

## Symptom

On one machine under `ulimit -v`, 0 of 860 rounds were pipelined.

## Cause

The choice tested whether sharing had been attempted, not whether it could still succeed.

## Fix

It tests the sharing's phase.

## Test

`SlowPipelineLimitTest.test_workers_that_cannot_share_memory_try_pipelining`.
