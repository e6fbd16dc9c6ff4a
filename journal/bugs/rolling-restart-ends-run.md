# A rolling restart of healthy workers ended the run

Found by an independent test of 0.4.0.

## Symptom

40 workers that restarted 0.4 s apart ended the run with status 3, although 39 were always healthy.

## Cause

Every epoch without progress counted towards the limit of 30 attempts, although each had lost another worker.

## Fix

An epoch that lost a worker which was never quarantined is no attempt. Three losses between two checkpoints quarantine a worker, so a leaf that crashes every owner still ends the run.
This replaces the two rules that cleared the count at a worker's first quarantine. Counting a worker's second loss would have ended the run in a second rolling restart.

## Test

`WorkerRestartTest`.
