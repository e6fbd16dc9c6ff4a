# A forecast discarded a failure that its samples had measured

Found by an independent test.

## Symptom

Two overlapping outages of 8 and 7 ms cut a route for longer than the timeout of 10 ms. The forecast gave no restart and 0.13%, for one and 25%. 0.4.0 was right.

## Cause

The failed sample was charged to the later outage. Since [the failures are surveyed for each set of blocks](forecast-spreads-periodic-failure.md), an incident fails only steps that it meets for a whole timeout, which that one never does.

## Fix

An incident that is charged with a failed sample, and could not have failed that step alone, fails the step that it overlaps. Such a failure is still found only if a sample has its step.
The first version required an incident below the timeout. A second independent test showed that a longer one can begin before the step: 0.45% for 10.5%.

Of 90 new jobs with such outages, 3 had their restarts outside the interval with the first version, and 1 has now. The opposite error remains, and is not traced: a restart that the run does not have (`KnownIssueAdjacentOutageTest`).

## Test

`JointFailureForecastTest.test_two_outages_below_the_timeout_fail_a_step_together`, and the next.
