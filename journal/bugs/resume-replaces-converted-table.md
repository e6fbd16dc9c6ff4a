# Another sweep's `--resume` replaced a converted sweep.csv

- **Found by** an independent test of the operator's tools: `operator-resume-replaces-resaved-table`.
- **How it showed.** The runs were removed, and the table was saved with an index column or as UTF-16. A resume with another scenario replaced it, with status 0.
- **Cause.** The check of rows without runs parsed no row of such a table, so it checked nothing.
- **Fix.** A table whose rows cannot be parsed is refused if it has more finished rows than the resume has matched runs.
- **Wrong guess.** Testing the header: that of pandas parses, since its index column has no name.
- **Rejected.** Refusing every such table would stop resumes that lose nothing. A more lenient parser would also widen what `--overwrite` removes.
- **Test.** `test_resume_keeps_a_converted_table_with_the_only_results`.

An independent test showed that this first fix, which compared counts of rows and runs, erred both ways: an unfinished run hid a removed one, and the sweep's own command was refused.
`normalize_table` now makes such rows readable, so the check of ordinary tables applies to each.
Another test found that it missed spaces and `|` as separators; converting those split swept values, and missed `:`. A run's name now ends at any separator.
That left the rest of the row as one cell: see [the parser that replaced `normalize_table`](converted-table-refuses-resume.md).
