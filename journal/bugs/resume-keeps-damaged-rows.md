# `--resume` reported success with damaged rows

- **Found by** independent tests of the operator's commands and of the cluster: `operator/resume-keeps-damaged-rows`, `cluster/resume-keeps-damaged-csv`.
- **Cause.** The record held only the length of each CSV file.
- **Fix.** It also holds the XXH3 of the committed bytes. A resume reads them again, and recomputes the run on a mismatch. That part of the record belongs to one build, so the format's version stays.
- **Cost.** A resume reads the CSV files once. The time of the hashing was not measured.
- **Not changed.** The rows of a finished run are not checked: users may trim or remove them, and `--resume` must not recompute such a run.
- **Tests.** `DamagedRowsTest` in `cli/resume_test.py`.
