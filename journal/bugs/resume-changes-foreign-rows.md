# `--resume` replaced a user's CSV file, and truncated a snapshot's

- **Found by** an independent test of the fixes to output directories; the hard links were its untried lead.
- **Cause.** A resume took any writes.csv or throughput.csv for its own, in case the header was damaged, and truncated it in place, through every hard link.
- **Fix.** A file without the header is renamed to `NAME.unrecognized`: to refuse would strand a run with a damaged header. A file with other links is copied first.
- **Changed test.** With a changed header, `DamagedRowsTest` expects the log to give the new file's size as the reason for the recomputation. The fix had also relaxed the check for converted line ends and a zeroed block, without need; both require "fail their checksum" again.
- **Script.** `outputs-resume-removes-foreign-rows-file` still exits with 1, because it looks for the user's file under the old name.
- **Tests.** `DamagedRowsTest.test_a_changed_header`, `RestoredResultsTest.test_a_resume_writes_to_no_hard_link`.
