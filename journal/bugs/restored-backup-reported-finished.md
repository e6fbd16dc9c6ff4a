# `--resume` reported a restored backup as finished

- **Found by** an independent test of the output files: `outputs-restored-backup-reported-finished`.
- **How it showed.** A backup of a run in progress is restored over the finished run, whose summary.json survives. `--resume` exited with 0 beside a fraction of the rows, and removed the restored images. A sweep did the same.
- **Cause.** A finished summary.json was trusted without a look at the CSV files.
- **Fix.** summary.json records their sizes in `run.csv_bytes`. A shorter file is refused with status 2 and both remedies, before any change. Without summary.json the run continues from the restored checkpoint.
- **Rejected.** Continuing without asking: the user may have filtered the file, and would lose that. A comparison with the record: a run without workers has none.
- **Limit.** The summaries of 0.1.0 and 0.2.0 have no sizes, and are trusted as before.
- **Tests.** `ShortenedRowsTest` in `cli/resume_test.py`.
