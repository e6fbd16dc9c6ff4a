# A forecast counted every fault of a class as fatal

Found by an independent test of 0.4.0.

## Symptom

With ECMP and silent link failures it gave 18.5% (18.3 to 18.7) where about 1.4% is lost.

## Cause

A stratum had one failure probability, which was drawn for each step. After each restart a few steps failed again under any fault of the class.

## Fix

Probes find the incidents that fail steps: [the design](../forecast-failures.md). The case gives 1.3%.

## Test

`SamplingTest.FailureBelongsToAnIncidentAndNotToItsClass`.
