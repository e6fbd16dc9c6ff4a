# A sweep without its sweep.csv could not be resumed

- **Found by** an independent test of sweeps: `sweep-resume-refused-without-table`. 0.2.0 has it too.
- **How it showed.** After sweep.csv was moved away, `--resume` said that the directory holds no sweep. Only `--overwrite` was accepted, which removes every run.
- **Cause.** `--resume` tested for that one file.
- **Fix.** The page, or a listed run whose manifest says that it is a sweep's, suffices too. Without either table, `--overwrite` still removes nothing.
- **Test.** `LocalWorkerSweepTest.test_resume_rebuilds_missing_tables`.
