# A forecast missed faults outside a step's ideal time

Found by an independent test of 0.4.0.

## Symptom

A host that crashed and returned between two steps cost no restart. A NIC that failed between a step's ideal and real end cost nothing, although it stalled that step for 50 ms.

## Cause

The timeline looked at faults only from a step's start to its ideal end.

## Fix

Any crash of a host of the running job fails the next step. Once the healthy step is measured, a fault in its tail is moved before the bound's last bytes, and the new kinds of step get strata.

## Test

`TimelineTest.CrashBetweenStepsRestartsTheJobOnlyIfItHasTheHost`, `SamplingTest.OutageAfterTheIdealEndStallsItsStep`.
