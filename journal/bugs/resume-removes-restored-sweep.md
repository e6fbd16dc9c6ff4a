# After a killed `--overwrite`, `--resume` removed a restored sweep

- **Found by** an independent test of the operator's tools: `operator-resume-removes-restored-sweep`.
- **How it showed.** A backup without hidden files was restored over the killed `--overwrite`. A resume with other arguments removed its 300 finished runs, with status 0.
- **Cause.** [The manifest's `replaced` list](killed-sweep-overwrite-refuses-resume.md) authorized the removal for any command, and for whatever had those names by then.
- **Fix.** `--overwrite` saves its table before it removes a run. So a run with a summary or a record is removed only if the resume plans every row of the stored table, and that run's row has no result.
  The check of rows without runs no longer exempts replaced runs.
- **Cost.** If the kill came between the manifest and the table, or the table was moved away since, the resume is refused while a finished run of the earlier sweep remains: repeat `--overwrite`.
- **Limit.** Run directories that are restored without their table equal those that the kill left, so the overwriting sweep's own resume removed them, until [a later fix](resume-removes-restored-killed-sweep.md).
- **Tests.** Three in `KilledOverwriteTest` of `cli/sweep_overwrite_test.py`: a third sweep, a restored sweep and a restored row.
