# Failures in a forecast

## Problem

The estimator's accuracy had been measured almost only on jobs without restarts. With ECMP and silent link failures it gave 18.5% (18.3 to 18.7) where about 1.4% is lost, and more samples converged on the wrong figure.
A stratum had one failure probability, drawn for each step. A restart costs thousands of steps, so any probability above 0 made every fault of the class fatal.

## Options

Only the last was built; the others were rejected on a counterexample.

| Option | Why not |
| --- | --- |
| One draw for each set of active faults | Frequent harmless faults change the set every few seconds, so the draws are independent again |
| One draw for the step's leading fault | A lasting dead port leads every step, and hides the fatal link |
| Blame the faults of a failed sample that no successful one had | Two links that are fatal only together are each exonerated. A fault that fails only the step in which it starts gets a probability for its whole duration |
| Compute route cuts in the timeline | Exact for adaptive paths, but it cannot know a baseline's hash |
| **Probe incidents** | Below |

A probe runs one step before an incident's start and two after it, without any later incident. A failure thus belongs to the incident that completes its cause, and lasts for a span from that start:
the whole fault, one step, or until its partner is repaired. One probe at the end and a bisection find the span. If the step before fails already, the incident is probed alone;
otherwise a harmless class would inherit the share of time in which the job is down.

Probes go in random order, so their rate is unbiased for the unprobed incidents. Those that a failed sample asked for count only once that order reaches them. A small job has all its incidents probed, and its restarts are then exact.
With adaptive paths only the incidents that start while a plane has a fault for each spine are probed, so the main job has no probe.

## Wrong guesses

- The first version had one survey for all steps, and let any outage between a step's start and end fail it. An independent test found both errors within half an hour: [the bug](bugs/forecast-spreads-periodic-failure.md). The accuracy survey had drawn neither `every` nor computation inside a step.
- With exact restarts the interval was so narrow that the failed steps' own length, up to one timeout each, missed it in 7 of 100 jobs, by 0.0% to 0.4%. It now allows a fifth of a timeout for each.
- Jobs that lose only microseconds a step miss for another reason: after any loss the NICs send parity for 100,000 packets, which adds about 1 us to healthy steps. Counting outages as remembered losses, and replaying them in the warm-up,
  took the misses among 34 such jobs from 11 to 8. But those steps then took the samples of a rare onset (`SamplingTest.RareOnsetsAreSampledWithTheirFault`), so it was dropped.

## Results

`bench/forecast/restart_accuracy.py` plays each job with `spray run`, from each restart to the next failure. The first version held the played job in 79 of the 100 seeds from 1001, which were then used for the changes above.
[The manual](../docs/forecast.md#accuracy-and-cost) has the figures of new seeds.

The slices cost time and memory: one forecast with drawn sizes took 3.0 s and 288 MiB, for 0.9 s and 74 MiB.
Of the new seeds' 11 misses, two are off by a factor of 7 and 10, in jobs that lose 49 and 300 us in all. The five with restarts had [two causes](bugs/forecast-miscounts-restarts.md).
