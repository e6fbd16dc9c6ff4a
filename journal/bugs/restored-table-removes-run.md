# A restored sweep.csv made `--overwrite` remove a separate run

- **Found by** an independent test of the operator's tools.
- **How it showed.** A separate run without its hidden files was in `run-3`, which only the restored table listed. `--overwrite` removed it.
- **Cause.** The fix for a [stale manifest](stale-sweep-manifest.md) took every name in the table as the sweep's.
- **Fix.** Such a run must have its row's digest. A first fix also accepted the seed if the row or the run was unfinished; another independent test showed that this removed a separate run with the default seed.
- **Test.** `test_a_restored_table_identifies_only_its_own_runs`.
- **Cost.** A run stays if a spreadsheet has changed its digest. So does an unfinished run of the restored sweep that has no manifest.
- **Rejected.** Undoing that fix: it would refuse restored sweeps again.
