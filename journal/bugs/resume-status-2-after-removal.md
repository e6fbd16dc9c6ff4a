# `--resume` gave status 2 after it had removed results

- **Found by** an independent test of resource limits and output directories.
- **How it showed.** Under a small `ulimit -f`, a resume removed the summary, the report and, without a record, the rows. It then exited with status 2, which promises unchanged results.
- **Cause.** `RunDirectory` turned every I/O error into a refusal, except with `--overwrite`. The refusal of a failed copy of linked rows also followed the removal of the summary.
- **Fix.** An I/O error after the checks of a resume gives status 3. Linked rows are copied before any removal.
- **Rejected.** Status 3 for every error of a resume: a read-only directory or another scenario is a refusal.
- **Tests.** `test_a_failed_write_after_a_resumes_removal_is_no_refusal`, `FailedRowCopyTest`.
