# `--resume` accepts another release's rows beside a finished summary (open)

- **Found by** an independent test of the operator's tools: `operator-resume-accepts-other-release-rows`.
- **How it shows.** A run of 0.2.0 is backed up between its last row and its summary.json. 0.3.0 finishes it, and the backup is restored in place. `--resume` reports a finished run, although the rows and the summary are of different releases.
- **Cause.** A finished run's CSV files are checked only for their minimum size.
- **No fix was built.** Requiring the exact size would refuse converted line ends, which are supported, and miss rows of the same size.
  A checksum needs a new field of summary.json and a normalization that survives every supported conversion, and makes a sweep's resume read every finished run's rows.
- **Test.** `KnownIssueRestoredRowsTest` in `cli/resume_test.py`, an expected failure.
