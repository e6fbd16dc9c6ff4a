# A row with two localized error values was dropped as a comment

- **Found by** an independent test of the operator's tools: `operator-list-drops-localized-error-rows`.
- **How it showed.** `#NB;#NB;100;0`, the Dutch `#N/A,#N/A,100,0`, was skipped with status 0.
- **Cause.** An unknown error value was refused only beside three numbers.
- **Fix.** The line is also refused if each required column has a number, or `#` and an uppercase or non-ASCII character. A list of error values would never cover every language.
- **Test.** `WriteListTest.DropsNoRowWithLocalizedErrorValues`.
