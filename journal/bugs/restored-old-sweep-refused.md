# `--resume` refused an interrupted sweep of 0.2.0 beside a stale manifest

- **Found by** an independent test of the operator's tools: `operator-restored-old-sweep-refused`.
- **How it showed.** After a restore over a smaller sweep of this release: "run-3 exists and is not a sweep's output".
- **Cause.** Since [a fix](restored-table-removes-run.md), a run that only the table lists needs its row's digest, which an unfinished one lacks.
- **Fix.** A resume also accepts such a run if it has the planned run's whole scenario and no injected fault.
- **Not changed.** `--overwrite` has no scenario to compare, and still leaves or refuses that run. Accepting its seed removed a separate run before.
- **Test.** `test_resume_identifies_a_restored_unfinished_run_by_its_scenario`.
