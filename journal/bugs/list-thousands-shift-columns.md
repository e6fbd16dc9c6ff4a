# An unquoted `65,536` became 65 bytes at 536 ns

- **Found by** an independent test of the operator's tools.
- **Cause.** A shift shows as a field past the header's last. Empty ones were removed first, so a row whose last, ignored column was empty passed.
- **Fix.** `ShiftDetector` suspects a row that has a digit group next to a required column, and a number after the last one. It refuses that row if it is longer than the header, or if other rows omit that column or have text in it.
- **A wrong first fix** refused every surplus comma after a numeric column, and missed a row that omits its last column. An independent test of the fix found both.
- **Option not taken.** To accept a surplus that every row has would misread a file in which every size has a comma.
- **Test.** `WriteListTest.AnEmptyLastFieldHidesNoShift`.
