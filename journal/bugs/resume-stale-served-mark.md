# `--resume` accepted a copy of a served run, and refused a run restored over one

- **Found by** an independent test of the operator's tools.
- **How it showed.** After `cp served/* copy`, `--resume` took the served results for the scenario's, or replaced their rows. After `spray serve`, `rm out/*` and a restore of an ordinary run's visible files, it said that `spray serve` wrote them.
- **Cause.** The [mark](resume-continues-served-run.md) was in `.spray-run`, which neither travels nor disappears with the results.
- **Fix.** scenario.toml, which precedes every row, gets a comment that no checksum covers, and summary.json gets `run.served`. The record has a mark too: it decides if scenario.toml is lost, and keeps a restored run from continuing from the served checkpoint.
- **Rejected.** A mark in summary.json alone: a killed server leaves none.
- **Limit.** The manifest's key is no longer written but still refuses, because directories of earlier 0.3.0 builds have no other mark. Those of 0.1.0 and 0.2.0 have none at all.
- **Tests.** `cli/served_directory_test.py`, and `ResumeRefusalTest` in `cli/user_files_test.py`.
