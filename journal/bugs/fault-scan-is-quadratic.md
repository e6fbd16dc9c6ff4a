# A run with a fault process took quadratic time

Found by an independent test of 0.4.0.

## Symptom

On 16 NICs, 1,000 steps took 5 s and 10,000 took 556 s.

## Cause

Each window scanned all faults twice, and each leaf did so several times a step.

## Fix

`FaultTimeIndex` keeps the earliest start and the latest end of groups of 16, 256 and 4,096 faults. Ten times the steps, from 400 to 4,000, now take 9 times the CPU time.
The output's writer still scans the list in a step with a critical path or a judged failure; the limit on faults bounds that.

## Test

`FaultTimeIndexTest` checks the results. No test asserts a time; `bench/speed/measure.py` has the case `work/many-faults`.
