# Open: a user's file in `.cluster` blocks the directory after a kill

- **Found by** an independent test of the operator's tools.
- **How it showed.** After SIGKILL at the start of `sweep --resume --workers 1`, later sweeps with workers said that `.cluster` is not a sweep's output. No file is lost.
- **Cause.** `write_contact_file` removes `status.txt` before `contact` is in place. In between, no name identifies the directory.
- **No fix was tried.** The opposite order would leave an old final status beside a new contact file after a kill, and there was no time to test the readers for that.
- **Test.** `KnownIssueResumeRefusalTest`, expected to fail.
