# A sweep's table listed a run with an injected fault as fault-free

- **Found by** an independent test of the fixes to runs and sweeps: `cluster-sweep-accepts-injected-run`.
- **Symptom.** `spray run --resume` continued one of a sweep's runs and took a fault. The sweep's `--resume` then listed its slowdown, 1.34 instead of 1.18.
- **Cause.** `identify_run` ignored the injected faults of the run that it matched.
- **Fix.** A sweep refuses such a run with status 2, finished or not, before it changes a file. Recomputing it would remove the user's results.
- **Test.** `SlowInjectedFaultTest.test_a_sweep_refuses_a_run_with_an_injected_fault`.
