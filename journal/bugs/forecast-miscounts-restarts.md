# A forecast missed restarts, and misjudged their cost

Found by `bench/forecast/restart_accuracy.py`, in 5 of 59 jobs with restarts, which were off by 1% to 32%.

## Cause

- A step that fails before its computation ends at the timeout, since the later writes are never posted. The timeline gave it its ideal time and the timeout, and no sample measured it.
  Every later step then had the wrong phase against the faults and the checkpoints: one job had 4 restarts for 5.
- The last probe of an outage ended exactly one timeout before the repair, but a write fails slightly later, so it succeeded. The bisection then ended the failures at its last failed probe, about one step early for each outage: 105 restarts for 115.

## Fix

Failures before the last busy period are a stratum of their own, which is sampled first. The last probe leaves a quarter of a timeout, and a span's end is drawn from the whole time between two probes.

## Test

`SamplingTest.FailureBeforeTheComputationEndsItsStep`, `HashedLinkForecastTest.test_an_outage_fails_steps_until_its_end`.
