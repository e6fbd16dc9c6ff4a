# A sweep's `--overwrite` on a full disk was refused after it had emptied sweep.csv

- **Found by** an independent test of the operator's tools: `operator-sweep-overwrite-on-full-disk`.
- **How it showed.** Status 2, with the rows gone and the runs marked as replaced, so that a mistaken resume removed them. A sweep that had filled its disk could not be replaced at all.
- **Cause.** The manifest and the two tables were replaced one after another, and all before any run was removed.
- **Fix.** Both tables are written as partial files first, and then the manifest; a failure up to there changes nothing. If the disk is full and the earlier runs would free enough, they are removed first.
  A failure after the first change gives status 3, so status 2 means that no result has changed.
- **Cost.** If that early removal is killed, the directory is still the earlier sweep's, with fewer runs, and needs `--overwrite` again.
- **Tests.** `FullDiskOverwriteTest` in `cli/sweep_overwrite_test.py`.
