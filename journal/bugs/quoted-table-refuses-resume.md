# A sweep.csv with quoted cells made `--resume` refuse the sweep's runs

- **Found by** an independent test of [the fix for adopted runs](sweep-adopts-separate-run.md), which exposed it: `operator-quoted-table-refuses-resume`.
- **How it showed.** An interrupted sweep of 0.2.0 whose table a spreadsheet had saved was refused: "run-1 exists and is not a sweep's output".
- **Cause.** `infer_run_names` had its own parser of the table, which kept the quotes.
- **Fix.** It uses `split_run_rows`. An unfinished run whose row was deleted is still refused, since nothing lists it.
- **Test.** `test_a_quoted_table_lists_the_runs_of_a_sweep_without_a_manifest`.
