# A forecast's interval missed jobs that lose microseconds a step

Found by an independent test of 0.4.0, and by `bench/forecast/restart_accuracy.py`.

## Symptom

With lossy core links the interval ended at 506 us, for a loss of 1,031. Of 41 drawn jobs without restarts it missed 6, two by factors of 7 and 10.

## Cause

- A NIC that has lost a packet to an outage sends more parity in the next 100,000, which cost such jobs more than the outages did. Only lossy faults counted as remembered, and their replay of one step mostly lost no packet.
- Every sample had an even number of steps. NICs with few packets scan their links in every second step, so the measured step had no scan in any of 72 samples, and one in half of the job's steps.
- The first step after a signalled fault loses packets too, but shared a stratum with the later ones.
- Computation inside a step counted as time in which the transport can lose. It shortened the warm-up to one step, and sent 70% of the samples to the healthy steps.
- A sample of a periodic block also measured the steps before it, all at one phase of the period.
- The interval was symmetric, although samples that miss the rare slow steps have a low mean and a low variance together. It also omitted the variation of the job's own steps.

## Fix

Each of these, as [the method](../../src/forecast/README.md) now describes. [The estimator's entry](../forecast-estimator.md#history-and-rare-losses) has the measurements.

Cost: the sample of a step that only remembers an outage has at least four steps of warm-up, for two.

## Test

`LossyLinkForecastTest`, and in `SamplingTest` the tests of the replays, the positions, rare slow steps and computation.
