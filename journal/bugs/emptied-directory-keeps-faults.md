# After `rm DIR/*`, `--resume` used the record's injected faults

- **Found by** a review of the operator's tools.
- **How it showed.** The run was recomputed with them, although docs/formats.md says without.
- **Cause.** A missing scenario.toml counted as a damaged one, for which only the record has the faults.
- **Fix.** They are dropped if the summary and the rows are gone too, and the given scenario is the record's initial one.
- **Test.** `test_an_emptied_directory_gets_no_injected_fault` and `test_a_run_that_lacks_only_its_scenario_keeps_its_fault`.
- **Rejected.** Dropping them whenever scenario.toml is missing: that loses confirmed faults.
