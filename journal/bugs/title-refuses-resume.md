# A title or an index name in sweep.csv refused the sweep's own `--resume`

- **Found by** an independent test of [the table's parser](converted-table-refuses-resume.md): `operator-title-refuses-resume`.
- **How it showed.** Status 2 with a removed run and the title `Seed, status and slowest write of each run`, or an index column `run_index`. Nothing was lost.
- **Cause.** The title passed for the header, and the header started at the first `run` of its line.
- **Fix.** A header has `seed`, `status` and `slowest_ns` side by side, as the table's signature requires, and starts at the cell `run`.
- **Test.** Two further forms of the table in `cli/converted_table_test.py`; both fail without the fix.
- **Open, with no fix tried** (`KnownIssueEditedTableTest`). A title such as `Results of dry-run-7` reads as a result of run-7: ignoring such lines could lose an edited row. UTF-16 is not decoded, so a value such as `1µs` differs from the planned one.
