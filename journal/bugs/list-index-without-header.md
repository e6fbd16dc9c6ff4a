# Lists from R's `write.table` and pandas' `to_string` were read shifted

- **Found by** an independent test of [an earlier fix](list-unnamed-column-between-spaces.md): `operator-row-names-still-shift`. 0.2.0 has it too.
- **How it showed.** With an empty `note` column, the index was read as src, src as dst and dst as bytes, with status 0.
- **Cause.** Between spaces an empty cell leaves no field, so with the index each row had the header's field count.
- **Fix.** `RowIndexDetector` refuses a list if every row is longer than the header when `""` counts, or has a word left of the header and its other words aligned with the names.
- **Tests.** `WriteListTest.RefusesAnIndexThatTheHeaderOmits` and `AcceptsIndentedHeadersAndQuotesWithoutAnIndex`.
- **Open then, and ended by [two rules](../scenario-input.md)** (`ListIndexTest`). `to_csv(sep=" ")` with `index_label=False`, or without its last trailing space, equals a list with stray spaces and numbers in its last column. `AcceptsExtraSpacesWithOneReading` requires that such lists are read.
- **Also open.** An independent test of this fix found `to_string` output that is still read shifted: with two empty columns, with `justify="left"`, or after `strip()` (`operator-aligned-index-still-shifts`; 68 of 1,730 generated lists). No fix was tried.
