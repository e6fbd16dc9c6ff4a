# `spray inject` started all faults of a `stagger` at once

Found by an independent test of 0.4.0.

## Symptom

`spray inject ... count=all stagger=500us` without `at` exited with 0, and a rolling reboot became the outage of a plane.

## Cause

Each fault that lay in the past was moved to the present by itself.

## Fix

The request has one delay, that of its earliest effect.

## Test

`InjectionTest.KeepsOffsetsOfStaggeredFaults`.
