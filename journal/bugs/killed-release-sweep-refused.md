# A sweep of 0.2.0 that was killed at a run's start was refused

- **Found by** an independent test of the fixes to output directories, in 3 of 20 kills.
- **Cause.** Without a manifest, a scenario.toml alone proves no run, since users copy that file. 0.2.0 saves it before any other.
- **Fix.** In a directory that the sweep lists, it does.
- **Test.** `SweepUserFilesTest.test_a_run_that_an_earlier_release_had_only_started_is_the_sweeps`.
