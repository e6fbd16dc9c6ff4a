# A forecast counted failed steps as work, and lost work twice

Found by an independent test of 0.4.0.

## Symptom

Without `restart_time`, a job whose steps all fail lost 4.8%. With frequent failures of a slowed job, it lost 108.7%.

## Cause

A failure was charged as a sum of parts. They lacked the failed step's healthy and compute time, and the lost work included what faults had already cost those steps.

## Fix

A failure loses the whole interval from the checkpoint to the next step, less what is already charged in it. The cases give 100.0% and 89.2%. A failed step's timeout is now part of `restart_lost_ns`.

## Test

`TimelineTest.JobWithoutASuccessfulStepLosesItsDuration`, `TimelineTest.LostWorkExcludesWhatFaultsHadCostIt`.
