# `--overwrite --control` gave status 2 after removing the results

- **Found by** an independent test of the operator's tools.
- **How it showed.** With ENOSPC from `mkdirat`, the results were gone and the status was 2.
- **Cause.** The control's directory is new, so its I/O errors were refusals, although the outer directory had been overwritten.
- **Fix.** Once that has happened, the control's `InputError` becomes a `RunError`.
- **Test.** `test_a_control_runs_disk_error_after_the_removal_is_no_refusal` in tests/system/cli/user_files_test.py.
