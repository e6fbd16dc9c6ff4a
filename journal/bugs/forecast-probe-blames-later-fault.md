# A probe charged a harmless fault for outages that had ended

Found by `bench/forecast/restart_accuracy.py`, seed 7208.

## Symptom

The forecast had one certain restart and 2.6 s of lost time, for a job that never fails and loses 6 ms.

## Cause

Two short outages separated two NICs between two steps. With `compute_time` a probe draws its phase, and that of a later spine failure met them. They had begun after the probe's first step, so nothing showed that the step fails without the spine.

## Fix

A probe omits the faults that end before its incident starts, since they cannot be a joint cause. Outages that are fatal alone and overlap the incident can still be charged to it, if they began less than a step earlier.

## Test

`JointFailureForecastTest.test_a_harmless_fault_is_not_charged_for_outages_that_have_ended`.
