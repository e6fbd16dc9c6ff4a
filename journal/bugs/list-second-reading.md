# Well-formed lists were refused, and shifted ones accepted

- **Found by** an independent test of the operator's tools: `operator-list-with-note-refused`, `operator-list-comma-shift-accepted`.
- **How it showed.** `1,200,1048576,0,1MiB` beside a row with a text label was refused, even quoted, although 1,200 was no NIC. `2,9,131,072,0` and a short row `1,9,65,536,0` were read as 131 and 65 bytes.
- **Cause.** Any two fields that looked like digit groups were suspected, whether or not the joined row was a write. The evidence was only what the first ignored column held.
- **Fix.** A row is read as written unless it has a second reading and the file supports it.
  It has one if the two fields are adjacent in the text, with no quote or further space, and the joined row has a value of the right kind in each column, with NIC ids that exist.
  Between commas the support is this row's length if it is not the header's, another row that omits the next column, a size or time such as `072`, or an unnamed or text column whose only numbers are in such rows.
- **Second attempt.** An independent test of the fix (`operator-v-list-optional-note-refused`, `operator-v-list-unnamed-column-shift`) found three regressions.
  Any short row counted as support, even one that omitted only a later note. Empty cells excused a number under an unnamed column, which every export with trailing commas has. `1.000.000` counted as a date.
- **Measured.** 2,400 generated lists of 2 to 20 rows with one or two further columns, half of them with one unquoted grouped size and that row's last cells omitted:

  | Build | Ordinary lists refused, of 1,200 | Shifted lists accepted, of 1,200 |
  | --- | --- | --- |
  | 0.2.0 | 0 | 1,145 |
  | Before | 34 | 741 |
  | After | 1 | 204 |

- **Where no rule can decide.** `1,9,65,536,0` in a file of complete rows is, cell for cell, a write of 65 bytes with the label 0.
  The test's first case expects a refusal if the other labels are `1 MiB` and `warmup`. That expectation is not met: `507,44,512,100,2.5` beside a date is the same file, and is ordinary.
  A first version did refuse it, by counting only valid start times as numbers. It newly refused 7 of 600 ordinary lists, most through this rule or its form for NIC columns.
  `100,007` with the group in an ignored column is read as written too: ids are padded so.
- **Cost.** Four of the shifted lists, all with complete rows, were refused before only because their other rows were wrongly suspected, and are now read as written.
  A row such as `0,9,512,100,7` is now refused if it is short, or another row omits its last cell. So, as before, is a list of complete rows whose text or unnamed column has its only number in such a row, which `AnEmptyLastFieldHidesNoShift` requires. A quote resolves both, and the message says so.
- **Tests.** `ReadsCompleteRowsAsWritten` and `RefusesASecondReadingThatTheFileSupports` of `WriteListTest`.
