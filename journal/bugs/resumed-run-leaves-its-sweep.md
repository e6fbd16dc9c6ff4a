# `spray run --resume` took a run out of its sweep

- **Found by** an independent test of the fixes to runs and sweeps: `cluster-resumed-run-leaves-its-sweep`.
- **Symptom.** The sweep's `--overwrite` then refused the run as "not a sweep's output".
- **Cause.** The resume rewrote the manifest with `is_sweep_run` of its own command.
- **Fix.** A resume keeps the stored value. A run of 0.1.0 or 0.2.0 has none. The first fix made it a separate run; it now stays a sweep's run if its parent directory has a sweep's table. The sweep still takes only the runs that it lists.
- **Test.** `SweepUserFilesTest.test_a_separately_resumed_run_stays_the_sweeps`. For runs of 0.1.0 and 0.2.0, `ReleasedSweepTest.test_a_separately_resumed_run_stays_the_sweeps`.
