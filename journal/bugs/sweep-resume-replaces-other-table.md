# `--resume` replaced another sweep's tables

- **Found by** an independent test of the operator's tools: `operator-sweep-resume-replaces-other-table`.
- **How it showed.** After `rm -r DIR/run-*`, a resume with another scenario replaced sweep.csv, with status 0.
- **Cause.** Only run directories were compared with the command.
- **Fix.** A finished row without its run must have the planned values and seed, and another run must remain to show the scenario.
- **Cost.** With every run removed, the same sweep needs `--overwrite` too, which computes no more than the resume did.
- **Test.** `RemovedRunsTest` in `cli/refusal_test.py`.
