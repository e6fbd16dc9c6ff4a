# `--overwrite` refuses a run of 0.1.0 or 0.2.0 that was killed at its start (open)

- **Found by** an independent test of the operator's tools.
- **How it shows.** The run had saved scenario.toml, but no CSV file. `--overwrite` gives status 2: "scenario.toml exists and is not a run's output; move it". `--resume` finds no run. Nothing is lost, and both releases overwrite it.
- **Cause.** Those releases write no manifest, and scenario.toml alone proves no run: users copy it to start a scenario of their own.
- **Why it stays open.** Each release was killed at the `openat` of its first CSV file. `diff -r` found no difference between that directory and one with a `cp` of a finished run's scenario.toml,
  and the owner and mode were equal too. So a rule that replaces the first also replaces the second, which can be a user's only copy.
- **Rejected.** Accepting a file in the writer's canonical form: a copy with an edited value has that form too.
  Accepting a file that equals the new scenario covers only the same command, and makes a user's copy a run's file, which the next `--overwrite` replaces.
- **A sweep** [has its table as evidence](killed-release-sweep-refused.md), and is not affected.
- **Test.** `KnownIssueKilledReleaseRunTest` in `cli/stale_manifest_test.py`, an expected failure.
