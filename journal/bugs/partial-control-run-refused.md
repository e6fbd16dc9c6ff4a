# `--resume` refused a backup with part of the control run

- **Found by** a review of the operator's tools, and confirmed by removing each subset of the control run's files.
- **How it showed.** 88 of 192 such directories gave status 2, with a message about a file in `.spray-control`.
- **Cause.** The control run's directory had the checks that protect a user's files and results, although it is spray's own and can be recomputed.
- **Fix.** A control run that cannot be resumed is removed and recomputed. All 192 now finish, with equal reports.
- **Test.** `PartialControlRunTest` in `cli/resume_test.py`.
