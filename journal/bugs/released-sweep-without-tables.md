# A released sweep without its tables was refused

- **Found by** an independent test of the sweep's fixes: `v2-cluster-released-sweep-without-tables`. 0.2.0 has it too.
- **How it showed.** With sweep.csv and sweep.html of a 0.1.0 or 0.2.0 sweep moved away, `--resume` gave status 2. Nothing was lost.
- **Cause.** Such a sweep has no manifest, so `find_sweep_entries` took its runs from the table.
- **Fix.** Without the table, a resume considers every `run-N`, and compares the scenario of each, also of an unfinished one, before it changes anything.
- **Unchanged.** `--overwrite` refuses any sweep without tables: it has no scenario to compare, and the runs could be separate ones. It works after a resume.
- **Tests.** `ReleasedSweepWithoutTablesTest` and `test_resume_without_tables_*` in `cli/compatibility_test.py`.
