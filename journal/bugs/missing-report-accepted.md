# Open: `--resume` accepts a finished run without report.html

- **Found by** a review of the operator's tools.
- **How it showed.** It says "finished already" and leaves the file missing.
- **Cause.** summary.json alone decides that a run is finished. docs/formats.md documents that for missing CSV files, such as suspects.csv.
- **Fix.** None was tried. A refusal would break the resume of sweeps whose reports were removed to save space, as in the stored fixtures; writing the report needs the run to be recomputed, which removing summary.json requests.
- **Conflict.** 0.2.0 documents that `--resume` leaves a finished run unchanged and exits with its status. Both remedies would break that.
- **Test.** `KnownIssueMissingReportTest`, expected to fail.
