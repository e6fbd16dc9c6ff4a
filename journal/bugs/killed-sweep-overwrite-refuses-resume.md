# A sweep that was killed during `--overwrite` refused its `--resume`

- **Found by** a review, and confirmed with a SIGKILL at a removal in `run-1`.
- **How it showed.** Status 2, because the remaining runs of the earlier sweep had another scenario or too high an index.
- **Cause.** Nothing on disk said that those runs were being replaced.
- **Fix.** The manifest lists them under `replaced` until the last is removed. A resume removes those that it cannot use.
- **Rejected.** Removing all of them: a user who kills a mistaken `--overwrite` and resumes the earlier sweep would lose its remaining runs.
- **Test.** `KilledOverwriteTest` in `cli/sweep_overwrite_test.py`.
