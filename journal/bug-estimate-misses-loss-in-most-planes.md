# One healthy plane hid the other planes' losses from the memory estimate

- **Found by** an independent test of the operator's tools.
- **How it showed.** An all-to-all of 7 MB on 4 hosts with 30% loss in 7 of 8 planes had an estimate of 20 MiB and a peak of 140 MiB.
- **Cause.** The terms for split stripes, evidence and the delivery log used the minimum loss rate over the planes. Senders keep using lossy planes if there are several.
- **Fix.** They use the mean over all planes but the worst. That is unchanged for one lossy plane, for equal rates in all planes and for two planes.
- **Rejected.** The plain mean would raise the estimate for one lossy plane, which senders do avoid, and could refuse jobs that fit.
- **Tests.** `EstimateTest.OneHealthyPlaneDoesNotHideTheLossesOfTheOthers`.
