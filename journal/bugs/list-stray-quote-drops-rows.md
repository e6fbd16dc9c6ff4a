# A stray quote in a list swallowed the next rows

- **Found by** an independent test of the operator's tools.
- **Symptom.** With the notes `"hot" flow` in row 1 and `the "cold"` in row 3, rows 2 and 3 were not simulated, with status 0.
- **Cause.** After a closing quote that text follows, libcsv stays in the quoted field, across lines. Two ditto marks do the same in any CSV parser.
- **Fix.** A record of several lines is refused if two of them are rows by themselves. libcsv's strict mode would also refuse `5" cable`, which is harmless, and would miss the ditto marks.
- **A wrong first fix** split those lines only with quoting off, and missed a row with a quoted comma. An independent test of the fix found that.
- **Test.** `WriteListTest.AStrayQuoteHidesNoRow`.
