# `--resume` removed a restored sweep that had itself been killed

- **Found by** an independent test of [the first fix](resume-removes-restored-sweep.md): `operator-resume-removes-restored-killed-sweep`.
- **How it showed.** A killed sweep's backup was restored over a killed `--overwrite`, whose resume then replaced 301 finished runs, with status 0.
- **Cause.** Only finished rows showed a restore. Killed sweeps with the same keys, values and seeds have equal tables, without such rows.
- **Fix.** A resume removes no run with results whose directory or summary.json has a later ctime than the sweep's manifest. The check can only prevent removals.
- **Cost.** If the directory was copied, or its modes changed, after the kill, or if the kill came before a run's summary but after another of its files was removed, the resume may be refused: repeat `--overwrite`.
- **Limit.** A restore that leaves a run untouched does not protect that run.
- **Wrong guess.** That every restore changes summary.json. An independent test lost 151 runs after a restore by `mv` (`operator-resume-removes-moved-back-sweep`; `test_a_run_that_was_moved_back_is_kept`).
- **Test.** `KilledOverwriteTest.test_a_restored_sweep_without_finished_rows_is_kept`. Its first version passed without the fix, since its two tables had other seeds.
