# `--resume` did not compare an earlier release's record with scenario.toml

- **Found by** an independent test of the operator's tools: `operator-old-record-replaces-restored-run`. In `operator-upgrade-drops-listed-injections`, the same cause removed every injected fault of a backup whose record was older than its scenario.toml. That backup is now refused unchanged; without `.cluster`, its scenario.toml resumes it.
- **How it showed.** If an unfinished run's files stood beside another run's record of 0.1.0 or 0.2.0, a resume with the record's scenario replaced their scenario.toml and rows. After a run of those releases with an injected fault had finished, an edited list file counted as "finished already".
- **Cause.** Only this build's record was compared with the saved files. Another build's was compared with them only if the run had finished without injected faults, since its checksum omits those.
- **Fix.** Every record is compared. If this build's text of the scenario has another checksum, the comparison uses the saved text without the injected faults, so it does not depend on how a release formats a value.
- **Cost.** A restore beside a stale record of those releases is refused until `.cluster` is removed, as it is for this build's unfinished runs. The message says so.
- **Replaced set-up.** `RunDirectoryTest` imitated a build that formats scenarios differently by incrementing the record's checksum beside an unchanged scenario.toml. No build leaves that: it is the disagreement that must be refused. It now saves another text with that text's checksum, and has the same assertions.
- **Tests.** `test_a_record_of_another_scenario_than_the_saved_one_is_refused` and `test_an_edit_is_refused_after_a_run_with_injected_faults_has_finished` in `cli/compatibility_test.py`.
