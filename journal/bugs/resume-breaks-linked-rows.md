# `--resume` discarded the checkpoint if writes.csv was a symbolic link

- **Found by** an independent test of the fixes to runs and sweeps: `cluster-resume-breaks-linked-rows`.
- **Symptom.** After writes.csv was moved to a larger disk, the link was renamed without a message and the run recomputed. 0.2.0 continued.
- **Cause.** Only a regular file has a signature, so the link counted as rows without a header.
- **Fix.** A resume follows the link, and the record's checksum identifies the rows. If it fails, only the link is replaced. A dangling link, as with an unmounted disk, is refused, which keeps the progress. Each renaming is logged.
- **Tests.** `resume_test.LinkedRowsTest`.
