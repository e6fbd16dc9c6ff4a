# After a killed `--overwrite`, a read error made `--resume` remove a finished run

- **Found by** an independent test of the operator's tools: `operator-killed-overwrite-resume-removes-on-error`.
- **Cause.** Every failure to identify a run counted as another scenario: an I/O error, shortened rows or an injected fault too.
- **Fix.** A run with a summary or a record is removed only on `ScenarioMismatchError`, which needs readable files that agree. Any other failure is refused, as in every resume.
- **Test.** `test_a_run_that_fails_another_check_is_refused_and_not_removed` in `cli/sweep_overwrite_test.py`.
