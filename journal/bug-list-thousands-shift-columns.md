# An unquoted `65,536` became 65 bytes at 536 ns

- **Found by** an independent test of the operator's tools.
- **Cause.** A shift shows as a field past the header's last. Empty ones were removed first, so a row whose last, ignored column was empty passed.
- **Fix.** Between commas, surplus empty fields are removed only if no number follows the last required column.
- **Option not taken.** To accept a surplus that every row has would misread a file in which every size has a comma.
- **Test.** `WriteListTest.AnEmptyLastFieldHidesNoShift`.
