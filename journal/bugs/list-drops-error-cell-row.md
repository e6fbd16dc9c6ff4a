# A row that started with `#N/A` was dropped

- **Found by** an independent test of the results: `results/list-drops-error-cell-row`.
- **Cause.** Every line that started with `#` was a comment. A label such as `#7` had the same effect.
- **Fix.** A spreadsheet's error value is a cell. Another line that starts with `#` and is a whole row as it stands is refused, since it may equally be a row that was commented out. `# ` always starts a comment.
- **A wrong first fix** knew error values by their spelling, so a Danish `#I/T` in `src` was still dropped, as an independent test of the fix found. Three numbers of four now make a line a possible row.
- **Test.** `WriteListTest.DropsNoRowAsAComment`.
