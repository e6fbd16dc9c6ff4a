# An interrupted run's throughput.csv lacked its last bin

- **Found by** an independent test of the operator's tools: `operator-interrupt-drops-last-bin`.
- **How it showed.** With `bin = "1min"` and steps of 300 ms, the file had 5.9 of the finished steps' 11.2 GB. In finished runs too, report.html charted a shared bin in the last of its steps only. 0.2.0 has both.
- **Cause.** A bin that the next step shares stays open in its leaf, so that it gets one row. The writer did not know of it.
- **Fix.** Each step's results carry the open bins. The summary of an unfinished run appends them behind the committed rows, where a resume cuts them off. A step's chart adds its open bin and subtracts the previous step's. The CSV files of finished runs are unchanged.
- **Rejected.** Closing every bin with its step would give finished runs several rows for one time and NIC.
- **Regression.** An independent test showed that the rows of 32,768 watched NICs left a full disk no room for the summary: `operator-open-bin-blocks-summary`. The summary is then written with the `all` row alone.
- **Test.** `SharedBinTest` in `cli/resume_test.py`.
