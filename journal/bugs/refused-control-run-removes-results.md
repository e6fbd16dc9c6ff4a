# A refused `--control` run had already removed the earlier results

- **Found by** an independent test of the operator's commands: `operator/refused-control-run-removes-results`.
- **Cause.** The command started the outer directory before the control run's coordinator bound its address.
- **Fix.** The coordinator asks for its directory once it listens, and the outer directory is started then.
- **The same mistake elsewhere.** "The connected workers lack the memory" gave status 2 after `--overwrite` had acted. That is known only once the run has started and can be resumed, so it is now status 3; the earlier results are gone in that case.
- **What failed.** Locking the directory at the start of the command would leave an empty directory after a refusal, which an existing test forbids.
- **Test.** `test_a_control_run_that_cannot_listen_keeps_the_earlier_results` in `cli/user_files_test.py`.
