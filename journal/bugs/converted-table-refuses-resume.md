# An interrupted sweep with a converted sweep.csv refused its own `--resume`

- **Found by** an independent test of [an earlier fix](resume-replaces-converted-table.md): `operator-converted-table-blocks-resume`.
- **How it showed.** With `|`, spaces, colons, `, ` or `; ` as separators, the resume got status 2: the table supposedly held the only result of an unfinished run.
- **Cause.** The separators were a fixed list, and any other one only ended the run's name. The rest of the row was one cell, so its status was not found.
- **Invariant.** A resume replaces a row only if it has no result, its run is present, or the plan has the same keys, values and seed and another run shows the scenario. No conversion may change that decision.
- **Fix.** `parse_stored_table` reads the separator from the header, between `seed` and `status`: the signature of a sweep's table has those columns side by side.
  The planned table goes through the same parser with the same separators, so a swept value that contains one is split alike in both.
- **The same mistake elsewhere.** Reading the check against the invariant showed three more, of which the last two could lose a row:
  - Without manifests, a converted table listed no run, so the sweep's unfinished run was refused as foreign.
  - A swept value with the cell `unfinished` made a finished row pass for an unfinished one.
  - Of two rows with one name, as in concatenated tables, only the last was checked.
- **Rejected.** Splitting at all punctuation makes `.5` equal `5`, and so does taking the separator from the text after the run's name.
- **Unchanged.** `--overwrite` still takes the runs to remove from the strict parser, since it checks no scenario. A line that names no run is not checked.
- **Test.** `cli/converted_table_test.py`: ten forms of the table in four situations, and concatenated tables. 25 of the 41 cases fail without the fix.
