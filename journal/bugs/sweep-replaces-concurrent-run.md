# A sweep replaced a separate run that had taken one of its later names

- **Found by** an independent test of the operator's tools: `operator-resumed-sweep-replaces-separate-run`.
- **How it showed.** During `sweep --resume`, a `spray run` finished in `DIR/run-7`. The sweep replaced it, with status 0. `--overwrite` with workers did the same.
- **Cause.** The sweep checked its directories at its start, and then let every run overwrite.
- **Fix.** A run overwrites only a directory that was the sweep's at the start. Under that directory's lock it also refuses a manifest that is not a sweep run's.
- **Test.** `ConcurrentRunTest` in `cli/user_files_test.py`.
