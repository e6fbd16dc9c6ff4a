# The memory estimate of the delivery log had no bound

- **Found by** the thin margin of `test_retransmissions_of_many_steps`: its estimate of 88 MiB needs a peak above 58.7, and 30 runs had 60.2 to 63.5.
- **Cause.** The estimate was wrong, not the test. [Its term](memory-estimate-delivery-log.md) was fitted before the analysis was limited to 131,072 stripes, and ignored each leaf's limit of 262,144.
  The peak stops growing there, and the estimate did not: 2,000 steps at 40% loss had 272 MiB for a peak of 46.
- **Fix.** One term for the log and one for its analysis, with the limits and the sampling period of the code that they describe. The test is unchanged; its estimate is 65 MiB, which passes for any peak from 50 to 129.
- **Test.** `EstimateTest.DeliveryLogOfOneLeafIsBounded`.
