# A forecast's samples measured the transport's start-up

Found by `bench/forecast/restart_accuracy.py`, seed 7093.

## Symptom

A job without restarts lost 2.4 ms, and the forecast said 0.6 (0 to 2.0). Of 96 such jobs, 8 were off by over a factor of 2 outside their interval.

## Cause

- That job's steps 2 to 10 of any run are up to 7 us shorter than all later ones, which is three times what its faults cost a step. The warm-up reached ten steps only with the 800th sampled step, so most values came from that start-up.
- The warm-up replayed up to eight outages in consecutive steps, just before the measured ones. That prolonged the start-up, and in other jobs it left each following step about 1 us slower.

## Fix

The warm-up grows with the square of the sampled steps, longer ones supersede sooner, and the replay comes at its beginning. [The estimator's entry](../forecast-estimator.md#the-transports-start-up) has the measurements, and what remains.

Cost: fewer and longer samples from the 141st step on.

## Test

`SamplingTest.DefaultSamplesOutlastTheStartUpOfTheTransport` and `ReplayedOutagesStartInTheThirdStepOfAnyWarmUp`.
