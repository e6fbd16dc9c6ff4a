# `--resume` refused finished results for lack of memory

- **Found by** an independent test of the operator's tools: `operator-finished-resume-needs-memory`.
- **How it showed.** On a machine with less memory than the scenario's estimate, the resume of a finished run or sweep gave status 2, and rebuilt no table.
- **Cause.** The memory check came before any look at the directory.
- **Fix.** A resume omits it for a finished run, and for a sweep's combination whose runs have all finished.
- **Cost.** Each finished run's summary.json is read once more.
- **Test.** `test_a_resume_needs_no_memory_for_finished_runs` in `cli/worker_memory_test.py`.
