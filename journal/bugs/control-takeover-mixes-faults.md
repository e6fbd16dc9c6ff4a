# A control run took over that of other faults

- **Found by** an independent test.
- **How it showed.** `--control --resume` recovered another scenario's control from the workers, and P3 read `broken` for `inconclusive`.
- **Cause.** A control judges the faults that it omits, but they were in no checksum.
- **Fix.** The scenario's checksum covers them.
- **Test.** `ScenarioChecksumTest.ItCoversTheFaultsOfAControlRun`.
