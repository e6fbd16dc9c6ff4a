# `512.000` was 512 in a workload file or a connection matrix

- **Found by** an independent test of the operator's tools: `operator-aicb-thousands-period`.
- **How it showed.** A size that a spreadsheet had saved with a thousands separator was 1,000 times too small, with status 0.
- **Cause.** `parse_decimal` accepts a zero fraction.
- **Fix.** A number from 1 to 999 with `.000` is refused as ambiguous: in a workload file, and as the `size` of a matrix.
- **Test.** `AmbiguousIntegerTest` in `cli/refusal_test.py`.
