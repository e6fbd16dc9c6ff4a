# Open: a released sweep without its tables is refused

Script: `v2-cluster-released-sweep-without-tables`. Found by an independent test of the sweep's fixes. 0.2.0 has it too.

If both sweep.csv and sweep.html of a 0.1.0 or 0.2.0 sweep are moved away, `--resume` and `--overwrite` give status 2. Nothing is lost. Such a sweep has no manifest, so `find_sweep_entries` takes its runs from the tables.
No fix has been tried. Lead: let `--resume` accept `run-0` without a manifest, since it compares each finished run's scenario; an unfinished one must not be removed unchecked.

Expected failure: `KnownIssueReleasedSweepWithoutTablesTest` in `cli/compatibility_test.py`.
