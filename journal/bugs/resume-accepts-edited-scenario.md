# `--resume` called an edited scenario finished

- **Found by** an independent test of the operator's commands: `operator-resume-accepts-edited-scenario`.
- **Cause.** Without a record, the scenario was compared with DIR/scenario.toml, which is itself if the user edits and passes that file.
- **Fix.** The manifest holds the checksum of the saved scenario, and a finished run whose files no longer give it is refused.
- **Limit.** A directory of 0.1.0 or 0.2.0 has such a checksum only if the run had workers and no injected fault.
- **Test.** `test_an_edited_scenario_is_not_that_of_the_results` in `cli/resume_test.py`.
