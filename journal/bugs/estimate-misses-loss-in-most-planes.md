# One healthy plane hid the other planes' losses from the memory estimate

- **Found by** an independent test of the operator's tools.
- **How it showed.** An all-to-all of 7 MB on 4 hosts with 30% loss in 7 of 8 planes had an estimate of 20 MiB and a peak of 140 MiB.
- **Cause.** The terms for split stripes, evidence and the delivery log used the minimum loss rate over the planes. Senders keep using lossy planes if there are several.
- **Fix.** They use the mean over all planes but the worst. That is unchanged for one lossy plane, for equal rates in all planes and for two planes.
- **Rejected.** The plain mean would raise the estimate for one lossy plane, which senders do avoid, and could refuse jobs that fit.
- **Tests.** `EstimateTest.OneHealthyPlaneDoesNotHideTheLossesOfTheOthers`.

| All-to-all, 3 steps | Estimate before, MiB | After | Peak |
| --- | --- | --- | --- |
| 4 hosts, 7 MB, 30% loss in 2 planes | 18 | 53 | 51 |
| In 4 planes | 20 | 123 | 70 |
| In 7 planes | 20 | 198 | 129 |
| 16 hosts, 1 MB, 30% in 7 planes | 40 | 231 | 203 |
| 32 hosts, 256 KiB, 3% in 2 planes | 39 | 56 | 65 |

The cost: such a job can be overestimated by three quarters, and refused although it would barely fit.

## Reverted

An independent test of the operator's tools showed that this cost was a wrong guess. With 4 of 8 planes dropping every packet the estimate was 336 MiB for a peak of 29, and a job was refused although it fitted 8 times. Senders retire a plane that loses most packets, so the peak falls as the probability rises, while the mean grows. A loss of 5 us was overestimated too (240 MiB for 66).

Leaving out planes above a retirement threshold was suggested and not tried: it would not help the brief loss, and there was no time to calibrate it. `EstimateTest.RetiredPlanesDoNotMultiplyTheMemoryEstimate` fails with the reverted change.

## The second fix

- The evidence and the delivery log use the mean rate, with each plane weighted by the cube of a link's delivery probability, so a retired plane adds nothing. Both terms are bounded: no estimate rose by more than 107 MiB.
  The term for split stripes grows with the job and keeps the minimum; large jobs with 7 lossy planes were already estimated well without it.
- All three count only the packets that the loss can reach, and fade in over its first ten round trips.
- The evidence counts all steps, up to a size for each leaf.

The constants were fitted to 162 runs with losses in 1 to 8 planes, and checked on 90 with other sizes and seeds. The exponents 2 and 4 fitted about as well.

| Estimate over peak | Least | 5th percentile | Median | 95th | Most |
| --- | ---: | ---: | ---: | ---: | ---: |
| Fitted runs, before | 0.15 | 0.30 | 0.94 | 2.84 | 8.31 |
| After | 0.29 | 0.52 | 1.03 | 2.10 | 3.60 |
| Other runs, before | 0.25 | 0.57 | 1.25 | 4.52 | 13.83 |
| After | 0.28 | 0.59 | 1.19 | 2.31 | 7.03 |

| The all-to-all of 7 MB | Before, MiB | After | Peak |
| --- | ---: | ---: | ---: |
| 30% in 7 planes | 20 | 126 | 136 |
| 30% in 4 | 20 | 76 | 62 |
| 100% in 4 | 20 | 20 | 35 |
| 30% in 7 for 5 us | 20 | 20 | 22 |
| 30% in 8 for 5 us | 183 | 20 | 22 |

- **Cost.** Three of the 252 are clearly worse: 231 MiB for a peak of 64 (172 before), and 15 and 20 for 29 and 35 (32 before).
- **Not covered.** A small job with nearly all planes retired needs up to 48 MiB more than its estimate.
- **Tests.** `OneHealthyPlaneDoesNotHideTheLossesOfTheOthers` and `BriefLossIsNotCountedForAWholeStep` in `engine/estimate_test.cpp`.
