# Without a record, `--resume` refused rows with a damaged header

- **Found by** an independent test of the fixes to runs and sweeps: `cluster-resume-refuses-damaged-header`.
- **Symptom.** Status 2 with "writes.csv exists and is not a run's output". 0.2.0 recomputed the run.
- **Cause.** Only the resume with a record renamed such a file; the other one made the checks of `--overwrite`.
- **Fix.** Both rename it, after every other check has passed.
- **Test.** `DamagedRowsTest.test_a_zeroed_header_without_a_record`.
