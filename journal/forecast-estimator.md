# The forecast's estimator

## Problem

A month has 8.6 million steps, and a full-size step costs a cluster most of a minute. The lost time has to come from about 40 simulated steps,
and in small jobs from 5% of the steps with a median error of 5% and a 95% interval that holds.

The earlier study (60 of 12,000 steps, 1.8% median error) took its samples from the full run, so they had the transport's whole history, and its ideal times explained 86% of the loss.
Neither holds in general. In half of the scenarios that bench/forecast draws, the ideal times explain under 70%, often nothing.

## The timeline

| Option | Result |
| --- | --- |
| The whole bound for each change of fault state | Not tried: one full-size step takes 17 s of CPU time, and a month has 517,000 changes |
| Each resource's fault-free busy periods, bounded again only where a fault is | Chosen. 22 s of CPU time for the month, of which 17 s are the one step's loads. It shares `ResourceLoad` with the report's fault costs |
| Only NIC ports and leaf links as resources | Wrong. Two NICs that have lost different planes stall or fail together: two of 60 scenarios were 66% and 92% low, with intervals under 1%. Connections between impaired NICs are now bounded too, and both are within 0.3% |
| One step's jitter and sizes for all steps | Only above 50 million writes. With 20 us of jitter, the same dead port adds 5 to 25 us to a 200 us step, which the samples would have to average out |

A step's start depends on the earlier ones under `compute_time` or after an overrun. An integral over the phase fails for a stall, which resets the phase.
Several courses with slightly different step times need no such case, and their spread is the variance. At first they differed only by the error of each stratum's mean.
A scenario with many stalls was then 28% low with an interval of 5%; with each step's own variance its interval is 23%.

## Sampling

100 steps of 2,000, on seeds 1 to 60, before tail parity and the link scan. W is the warm-up, and M the measured steps of a sample. A second value is another draw of the same design.

| Design | Median error | Covered of 60 |
| --- | --- | --- |
| W 2, M 1, without connections | 4.5% | 46 |
| W 2, M 1 | 4.3%, 3.8% | 48, 48 |
| W 1, M 1 | 3.4% | 46 |
| W 2, M 4 of the same kind | 3.0% | 51 |
| W 2, M 8 of the same kind | 4.7% | 53 |
| W 5, M 4 of the same kind | 3.9% | 55 |
| W 2, M 6 of any kind with faults, each for its own stratum; an aftermath of two steps | 4.8%, 4.4% | 53, 53 |
| The same with M 3 (chosen) | 2.5%, 2.5%, 6.2% | 53, 56, 54 |

The third value of the last row also has a first allowance for history. It shows that the differences between the rows are about as large as those between two draws:
the median lies on the edge between the scenarios that the ideal times explain (errors near 1%) and the others (10% to 20%). I first took 2.5% for a gain.

W stays 2 because the link scan needs two steps to learn the period.

## The transport's memory

This is the main error, and I had expected noise to be. A sample differs from the same step of the full run in one direction:

- Before the scan, repaired links stayed avoided for hundreds of steps (one scenario 51% low), and silently dead ones took many steps to learn (another 270% high).
- With tail parity, a NIC that has lost a packet sends more parity for 100,000 packets. That also hides a slow link, so cold samples of `degrade` faults were far too costly.
- A fault shifts the healthy steps after it by up to 2 us, against a control run. If faults cost under 1 us a step, this decides the full run's figure, which can be negative.

Seeds 1 to 40 with parity and the scan:

| Change | Median error | 90th percentile | Covered of 40 | Seeds 15, 17, 18, 23 |
| --- | --- | --- | --- | --- |
| None | 8.7% | 97% | 31 | +66%, +320%, +295%, +147% |
| The first warm-up step replays the last 16 lossy faults | 8.2% | 56% | 34 | +37%, +102%, +89%, +53% |

What remains is in the interval: 45% of the transport's loss over W, and 15% of a healthy step's deviation. I fitted both by eye to the misses of these seeds and of the independent check's.
That the first falls as 1/W rests on two scenarios, at W 2 and 5. W grows with the sample and later samples supersede earlier ones, since `--precision 0.07` was otherwise not reached in 5,000 steps.

Not built: one run that splices many excerpts of the job. It would accumulate the long memory and pay for the cold step once. I expected much of it, until I fed the estimator the full run's own step times,
which have all of the history: on seeds 1 to 36 the median error was 7.9%, against 5.5% from real samples, and 5.5% with 180 steps, as if no step were a warm-up. (That oracle overstates the error of the 10 scenarios with `compute_time`, whose step indices drift.)
So the median is set by noise and not by memory, and a splice that still needs one warm-up step for a lossy fault would lower it by about a sixth.

Ordering a stratum's candidates by their overrun, and a control's by their ideal time, gave nothing either: with that oracle, on 30 scenarios and 8 draws each, the geometric mean of the errors was 3.3% before and after.
Where the ideal times explain little, the overrun explains under 5% of the excess's variance in most scenarios, and the 20 slowest of 2,000 steps hold 10% to 34% of the loss.
Pairing each sample with the same step without faults was rejected from the full runs: the deviation with faults is several times the healthy one in most scenarios.

## Held-out results

Each set was new when it ran, with the transport of its time; each led to the next change.

| Seeds | Estimator | Median error | Covered of 40 |
| --- | --- | --- | --- |
| 1001 to 1040 | With the replay and both allowances | 7.3% | 38 |
| 2001 to 2040 | With each step's own variance in the courses | 4.3% | 34 |
| The same, no longer held out | With a stratum for the steps that remember a loss | 3.5% | 37 |
| 3001 to 3040 | The same; final | 8.6% | 37 |

So the interval meets its target, and the median error does not. Three of the second set's misses were 52% to 60% low because the parity after a loss costs every healthy step about 1 us:
I had put that into the allowance for drift, although samples can measure it. With the stratum they are 22%, 22% and 0% off, while several other scenarios got noisier.

The median depends on the mix. In the first two sets together it is 0.7% where the ideal times explain 70% or more (41 scenarios), and 20% elsewhere (39).
There a step's excess deviates by about its mean, so 30 independent values cannot give 5%.

A month of the main job's traffic on 128 NICs, with steps of 2.6 ms, gave 0.112%, 0.112% and 0.114% from 30, 40 and 160 steps, with half-widths of 7%, 6% and 6%. It has no full run.

## Release 0.4.0

The estimator is unchanged, and all these seeds are new.

| Seeds | Transport | Median error | Covered |
| --- | --- | --- | --- |
| 5001 to 5040 | Before the release's last changes | 2.8% | 38 of 40 |
| 6001 to 6040 | Final | 6.1% | 37 of 40 |
| Both | | 4.2% | 75 of 80 |
| Graphs, 1000001 to 1000016 | Earlier | 1.7% | 15 of 16 |

I tried three corrections of the transport's part T, whose standard error is s, on all 96 results. The geometric mean of the errors was 3.5% without one.

| Correction | Geometric mean |
| --- | --- |
| Shrinking by T^2 / (T^2 + k s^2), with k = 0.1, 0.3 and 1 | 3.5%, 3.4%, 3.8% |
| A factor of 0.9 or 1.1 | 3.3%, 4.1% |
| No negative T | 3.5% |

None gains more than a draw varies, so none was adopted. What stands in the way is unchanged: the 35 of 80 scenarios that the ideal times do not explain have a median error of 20%, and the others 0.6%.

Graphs were refused because a NIC's own chain does not say which nodes a fault delays. It need not: a sample measures the time beyond whatever the timeline predicted. Only the bound on a connection's size and the memory of cached steps had to know of graphs.

The month at full size took 1,040 s on 32 machines of 8 cores, in two rounds of five samples of two steps. A dry run with invented results had predicted both rounds, and a half-width of 5.5%; it was 5.6%.
The measured steps with faults varied by about 4 us, against a prior of about 100 us, so the interval is mostly that prior, and the second round only outweighed it.
A prior that falls with the number of NICs would halve the time. There is no full run of that size to check one against.

## Replaying more history

Tried on the 18 jobs without restarts that `restart_accuracy.py` finished of the seeds from 2001, and dropped. The warm-up also replayed earlier outages, and a lossy fault with the probability of its whole duration.

| Warm-up | Median error | Mean error | Covered of 18 |
| --- | --- | --- | --- |
| As it is | 11.7% | 22.7% | 16 |
| With both replays | 10.5% | 24.0% | 16 |

I had expected the memory of losses to cause the misses. The full runs show other causes, which no short warm-up reaches:

- Seed 2018 is 58% high. A dead link costs each step 4 us until step 514, shortly after overlapping outages, and almost nothing in the next outages. Every sample has the first state.
- Seed 2020 is 96% high. Whether the first step after a silent failure meets the dead spine differs between a sample and the same step of the full run, in both directions.
- In `KnownIssueForecastTest`, 11 steps lose a packet and 68 us each, which is three quarters of the loss. The samples had four such steps, three of them in a warm-up.
  The replay of the lossy fault alone moved the estimate from 164 to 468 us, for 1,031, and the interval still missed.

Not tried: the expected count of lost packets as a control variate for that last kind, and samples that start from the state of one long run.

## Known gaps

- A NIC that fails between a step's ideal end and its real end stalls that step, and the timeline misses it: 8% of one scenario's loss.
- A flap with a period above the step's ideal time is evaluated in every step. A month of one such flap takes tens of seconds for each round.

## History and rare losses

Comparing each sample with the same step of the full run showed [six systematic errors](bugs/forecast-interval-misses-small-losses.md), where I had expected noise. These are the 41 jobs without restarts from seed 2001; each row adds to the one before.

| Change | Median error | Median half-width | Covered | Off by 2 outside the interval |
| --- | --- | --- | --- | --- |
| None | 12.5% | 39% | 35 | 2 |
| Busy time for priors and warm-ups; outages remembered and replayed; scaled losses; steps measured again with twice the warm-up; the first step after a signalled fault; a score interval; the healthy steps' own variance | 6.1% | 20% | 35 | 0 |
| A drawn length of the warm-up | 7.1% | 23% | 33 | 2 |
| No measured step of another pattern; the faulty steps' own variance | 7.1% | 26% | 38 | 1 |

The second row's changes were not measured one by one on this set. The third removes a bias that was plain in one job, where all 72 samples met a fault that half of the job's steps avoid, but the set cannot show it: two draws differ by more.

The earlier replay of outages had gained nothing. This one puts them into the third and later steps at their own phase, where the link scan can find them as it does in the job.
Limiting a replayed outage to half a timeout was wrong: it ended before the block that follows a computation.

At first every sample after an outage had the four steps of warm-up that a replay needs. With `--samples 100` that left 11 samples for about 19: on 16 seeds of `accuracy.py` from 8001 the median error rose from 12% to 15%, and 13 were covered, for 15.
With the minimum only for `remembered` steps, they gave 10% and 16.

On 12 seeds of the job with lossy core links, the interval held the full run in 9 before and in 12 now. Its mean width went from 1.2 to 1.4 ms, for losses of about 0.9, so there the gain is the interval's shape and not precision.

Not built: simulating a job whole if it has no more steps than `--samples`. It would be exact for the survey's jobs and do nothing for a month.
What remains is state that lasts hundreds of steps, even without faults: with a periodic block, a fresh run's healthy step is up to 2 us shorter than the same step of a long one.

## The transport's start-up

[The cause of seed 7093](bugs/forecast-samples-inside-start-up.md) showed once each sample was printed beside the same steps of the full run. These are the jobs without restarts of the seeds 7001 to 7400:
43 up to 7200, on which I chose the variants, and 53 more, with which I chose among the last three. N is the number of steps sampled so far, and W the warm-up.

| Variant | Jobs | Median error | Median half-width | Covered | Off by 2 outside the interval |
| --- | --- | --- | --- | --- | --- |
| W = 2 + N / 100 | 43 | 13.9% | 34% | 36 | 5 |
| The same, with the outages replayed in the first half of W | 43 | 11.7% | 33% | 36 | 4 |
| The same, with W growing by 1 in 25 steps, up to 20 | 43 | 12.5% | 37% | 39 | 2 |
| W = 2 + N / 100 | 96 | 12.2% | 28% | 82 | 8 |
| W = 2 + (N / 70)^2 up to 16, 2 W measured steps, and a correlation that decays with their distance | 96 | 7.8% and 9.4% in the two sets | 32% and 25% | 82 | 4 |
| W growing by 1 in 12 steps up to 20; replays from the third step on; superseding at 1.6 W | 96 | 9.4% | 32% | 88 | 3 |
| The same with W = 2 + (N / 90)^2 up to 16 | 96 | 7.4% | 28% | 86 | 2 |

The last was adopted, with 100 for 90, which leaves the warm-up of the first 141 steps as it was. I had expected more of long samples: their steps meet the same few faults, so 15 of them know less than their weights claim.

What remains is the job's own drift. With a block in every 20th step, the healthy steps of seed 7175 go from 1.0 to 3.3 us above their ideal time within 500 steps, and faults delay that. In seed 7275 they gain 0.5 ms in all that way.
No run of 48 steps shows it, and the samples see only the faults' direct cost. Such jobs lose under 0.5 us a step.

### New seeds of the release

The target was 90 of 100 covered, none off by over 2 outside its interval, and a median error of 6%. Seeds from 9001, with the final estimator:

| Jobs | Count | Median error | Covered | Off by 2 outside the interval |
| --- | --- | --- | --- | --- |
| With restarts | 48 | Below 0.1% | 43 | 0 |
| Without | 52 | 9.2% | 45 | 2: seeds 9144 and 9145, which lose -46 and 207 us |
| All | 100 | 2.1% | 88 | 2 |

So only the median meets it. The five misses with restarts all use ECMP, and are 2% to 21% off. The earlier estimator has the same error in four of them; I have not traced their causes, nor those of the two others.
Seed 7093 is now 36% low, for 75%, and still outside its interval.
