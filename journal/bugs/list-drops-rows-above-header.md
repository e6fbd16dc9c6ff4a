# Rows above a list's header were dropped as titles

- **Found by** an independent test of the operator's tools: `operator-list-drops-rows-above-header`.
- **How it showed.** `sort` put the header among rows that start with a label. The rows above it were missing from the run, with status 0.
- **Cause.** Only a line of integers counted as a row there. A label, a unit or a fraction made it a title.
- **Fix.** Once the header is known, each line above it is split as a row, and is refused if it has a number in each required column.
- **Test.** `WriteListTest.DropsNoRowAsATitle`.
