# An error after the control run gave status 2

- **Found by** an independent test of the operator's tools: `operator-control-status-2-after-removal`.
- **How it showed.** One EIO between the two runs of `--overwrite --control` ended with status 2, although the earlier results were gone.
- **Cause.** The main run checks the directory again, and takes an error before its own first change for a refusal.
- **Fix.** `spray run` gives status 3 for such an error once the control run has started the directory. A resume, which has removed nothing by then, still refuses.
- **Test.** `test_an_error_after_the_control_run_is_no_refusal` in `cli/user_files_test.py`.
