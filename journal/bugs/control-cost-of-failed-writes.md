# `--control` said that a crash saved time

- **Found by** an independent test of the operator's tools. 0.2.0 has it too.
- **How it showed.** A crash that failed every write "saved" over 90% of the step.
- **Cause.** `format_control` compared steps that had not delivered their bytes with steps that had.
- **Fix.** Like the slowdown, the difference is omitted if a write failed.
- **Test.** `test_control_prints_no_cost_if_writes_failed`.
