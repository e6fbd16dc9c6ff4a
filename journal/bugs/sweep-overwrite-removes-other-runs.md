# A sweep's `--overwrite` removed results that were not its own

- **Found by** an independent test of the fixes to output directories.
- **Symptom.** It followed a symbolic link named `run-N` and emptied an archive, which 0.2.0 did not. It removed a separate run that had taken a listed name.
- **Cause.** A listed, non-empty name counted as the sweep's. The rewrite had dropped the test for a link.
- **Fix.** The entry must be a directory, and a run's manifest says whether a sweep wrote it.
- **Tests.** `SweepUserFilesTest.test_overwrite_follows_no_link`, `test_a_separate_run_under_a_listed_name_is_kept`.
