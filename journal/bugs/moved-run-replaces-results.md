# A run whose directory was renamed replaced another run's results

- **Found by** independent tests of the operator's commands and of the cluster: `operator/moved-run-replaces-results`, `cluster/old-run-overwrites-successor`.
- **Cause.** The lock and the CSV files were descriptors, and every other file was written by path.
- **Fix.** `AnchoredPath` pairs the locked descriptor with a relative path, and `base/files` uses the `*at` calls. A sweep opens its runs from its own descriptor.
- **The same mistake elsewhere.** Local workers had `--state-dir` as a path, and would create it again in the new directory: they now start with the locked directory as their working directory.
  `--control` released the lock between its two runs, and then overwrote whatever had the name: one lock now covers both.
- **File systems without `flock`** (recorded D4). A second run is still admitted there. The first now checks the size of its CSV files at each step, and their inodes before each record and summary, and stops.
  The test replaces a file under a run; no such file system was tried.
- **Tests.** `MovedDirectoryTest` in `cli/run_identity_test.py`.
