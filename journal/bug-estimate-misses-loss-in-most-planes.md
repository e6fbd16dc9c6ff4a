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

## Reverted: the bug is open

An independent test of the operator's tools showed that this cost was a wrong guess. With 4 of 8 planes dropping every packet the estimate was 336 MiB for a peak of 29, and a job was refused although it fitted 8 times. Senders retire a plane that loses most packets, so the peak falls as the probability rises, while the mean grows. A loss of 5 us was overestimated too (240 MiB for 66).

Leaving out planes above a retirement threshold was suggested and not tried: it would not help the brief loss, and there was no time to calibrate it. The estimate uses the minimum over the planes again. `KnownIssueEstimateTest` shows the underestimate, and `EstimateTest.RetiredPlanesDoNotMultiplyTheMemoryEstimate` fails with the reverted change.
