# A sweep on workers adopted an interrupted separate run

- **Found by** an independent test of the operator's tools.
- **How it showed.** `--resume` continued it and marked it as the sweep's, and `--overwrite` then removed it. Without workers the resume failed late, with status 3.
- **Cause.** `check_unfinished_runs` skipped every run with a record.
- **Fix.** Such a run is refused before any change. Workers still continue one behind a symbolic link, which no sweep removes; without workers that is refused early too.
- **Test.** `test_a_sweep_refuses_an_unfinished_separate_run_with_a_record` and `test_only_workers_continue_a_linked_run`.
