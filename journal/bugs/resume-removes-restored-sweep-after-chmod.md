# `--resume` removes restored runs once the manifest's ctime has changed (open)

- **Found by** an independent test of [the ctime check](resume-removes-restored-killed-sweep.md) (`operator-resume-removes-restored-sweep-after-chmod`).
- **How it showed.** A killed sweep was restored over a killed `--overwrite`. After `chmod -R g+w`, the overwriting sweep's resume replaced all 5 finished runs, in 3 of 3 trials.
- **Cause.** The current ctime of `.spray-sweep` stands for the time of the kill.
- **No fix was tried.** The manifest could store each replaced summary's inode and ctime, or a resume could refuse to remove any run with results.
- **Test.** `KnownIssueKilledOverwriteTest.test_a_restored_run_is_kept_after_a_chmod`.
