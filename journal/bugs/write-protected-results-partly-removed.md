# A command removed results before it was refused for write protection

- **Found by** an independent test of the operator's tools: `operator-refused-command-removes-results`.
- **How it showed.** Status 2, after `--overwrite` had removed a sweep's other runs or a run's checkpoint, or `--resume` its summary and report.
- **Cause.** The first failed change was the only test of write access.
- **Fix.** Before the first change, `faccessat` tests each run's directory and its `.cluster`, and the CSV files that a resume continues.
- **Test.** `WriteProtectionTest` in `cli/refusal_test.py`.
