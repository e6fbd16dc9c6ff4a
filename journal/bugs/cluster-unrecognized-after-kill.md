# A user's file in `.cluster` blocked the directory after a kill

- **Found by** an independent test of the operator's tools.
- **How it showed.** After SIGKILL at the start of `sweep --resume --workers 1`, later sweeps with workers said that `.cluster` is not a sweep's output. No file is lost.
- **Cause.** `write_contact_file` removes `status.txt` before `contact` is in place. In between, no name identifies the directory.
- **Fix.** A sweep's coordinator first creates `.cluster/.spray-cluster`. A run's directory has its record by then. Beside a sweep's table, that marker does not let `spray run --overwrite` remove the sweep's files.
- **Rejected.** The opposite order would leave an old final status beside a new contact file after a kill.
- **Cost.** One empty file, with its `fsync`, for each sweep with workers.
- **Test.** `ResumeRefusalTest` in `cli/user_files_test.py`.
