# `--resume` refuses a killed `--overwrite` of a sweep that ran on workers (open)

- **Found by** an independent test of [the ctime check](resume-removes-restored-killed-sweep.md), which caused it (`operator-resume-refuses-killed-worker-overwrite`).
- **How it showed.** Status 2 after 6 of 40 random kills during the removal. Repeating `--overwrite` works.
- **Cause.** `remove_results` removes a run's `.cluster` before its summary.json. That advances the directory's ctime, as a restore by `mv` does.
- **No fix was tried.** The check stays, since such a restore loses its runs without it. Removing summary.json before `.cluster` may fix it.
- **Test.** `KnownIssueKilledOverwriteTest.test_resume_continues_a_removal_that_has_left_the_summary`.
