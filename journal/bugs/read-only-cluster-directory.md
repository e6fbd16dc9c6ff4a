# A read-only `.cluster` stopped `--overwrite` after it had replaced the table

- **Found by** an independent test of the operator's tools.
- **How it showed.** With `chmod 555 DIR/.cluster`, a sweep's `--overwrite` replaced sweep.csv and then failed with "cannot remove". So did a read-only `.cluster/state` of one of its runs, and a run's `--overwrite` with a read-only directory in `.spray-control`.
- **Cause.** The check before the first change covered only each run's directory and its `.cluster`.
- **Fix.** It covers the sweep's own `.cluster`, each `state`, and the control run's tree.
- **Wrong guess.** The first report said status 2; these cases gave 3. Status 2 after a removal had [another cause](file-size-limit.md).
- **Tests.** Three in `WriteProtectionTest` of `cli/refusal_test.py`, which drops `CAP_DAC_OVERRIDE`.
