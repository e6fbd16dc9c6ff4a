# `ulimit -f` killed a run with SIGXFSZ

- **Found by** an independent test of the operator's tools.
- **How it showed.** The process died of the signal, with no message and no summary.
- **Cause.** The signal had its default action. The tests of a full disk hid that with `trap "" XFSZ`.
- **Fix.** `main` ignores it for every command, so the write fails with "File too large". The libraries leave their program's signals alone.
- **A second bug.** With a limit below the size of scenario.toml or of the record, a run's `--overwrite` removed the earlier results and then gave status 2, which stands for a refusal. Every failure of the setup was an `InputError`. After the removal it now gives status 3.
- **Tests.** `test_a_file_size_limit_ends_a_run_with_status_3` and `test_a_failed_write_after_a_removal_is_no_refusal` in `cli/run_test.py`.
