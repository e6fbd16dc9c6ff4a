# A restored run was resumed with a later injected fault

- **Found by** an independent test of the fixes to runs and sweeps: `cluster-restore-gets-stale-injection`.
- **Symptom.** After `rm out/*; cp backup/* out`, `--resume` exited with 0 and the digest of a run with a fault that no visible file listed.
- **Cause.** The hidden record is written before scenario.toml, so a resume accepted a scenario.toml that lacked any of the record's faults.
- **Fix.** A fault is confirmed only once scenario.toml lists it. One that only the record has is dropped with the checkpoint, unless summary.json counts it. The log says so.
- **Rejected.** The rows' checksums as evidence: the rows of a backup pass them if the injection came before the next step.
- **Wrong guess.** The first version read only the count of injected faults, which a summary of 0.1.0 or 0.2.0 lacks; `test_a_fault_that_only_the_record_holds_is_kept` failed. Those summaries list their faults.
- **Cost.** A coordinator that dies between the two writes loses the unconfirmed fault and its progress.
- **Tests.** `test_a_restored_interrupted_run_gets_no_later_fault` and `test_a_restored_killed_run_gets_no_later_fault` in `cli/resume_test.py`.
