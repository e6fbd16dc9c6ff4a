# One dead spine timed writes out on links of 1 ms

- **Found by** an independent test of the transport: `transport-dead-spine-timeout-long-links`. 0.2.0 has it too.
- **Symptom.** With one plane, two spines and entropy labels, 177 of 4,032 writes ended as `timeout`.
- **Cause.** A silent connection sent at most one probe in a round trip, and the timeout had 12 of those. One probe in four returned.
- **Fix.** The propagation delay holds a probe back for at most 1/128 of the timeout. The serialization delay still counts in full, since faster probes would fill a slow link. No write of the script fails.
- **Test.** `RegressionTest.DeadSpineCausesNoTimeoutOnLongLinks`.
