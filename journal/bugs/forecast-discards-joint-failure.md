# A forecast discarded a failure that its samples had measured

Found by an independent test.

## Symptom

Two overlapping outages of 8 and 7 ms cut a route for longer than the timeout of 10 ms. The forecast gave no restart and 0.13%, for one and 25%. 0.4.0 was right.

## Cause

The failed sample was charged to the later outage. Since [the failures are surveyed for each set of blocks](forecast-spreads-periodic-failure.md), an incident fails only steps that it meets for a whole timeout, which that one never does.

## Fix

An incident below the timeout that is charged with a failed sample fails the step that it overlaps. Such a failure is still found only if a sample has its step.

## Test

`JointFailureForecastTest.test_two_outages_below_the_timeout_fail_a_step_together`.
