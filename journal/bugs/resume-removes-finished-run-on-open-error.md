# `--resume` removed a finished run whose summary could not be opened

- **Found by** an independent test of the operator's commands: `operator-resume-removes-finished-run-on-open-error`.
- **Cause.** A stream that failed to open read as "not finished". The test for a run's scenario.toml had the same form.
- **Fix.** Only a missing file counts as absent; any other error refuses the command.
- **Test.** `test_a_summary_that_cannot_be_opened_is_not_recomputed` in `cli/resume_test.py`.
