# A failed resume without a record made the run's own command be refused

- **Found by** an independent test of the operator's tools: `operator-failed-resume-forgets-injections`.
- **How it showed.** A run with an injected fault was restored without its hidden files. After a resume had met a full disk, the same command was refused as another scenario.
- **Cause.** That resume started as `--overwrite` does. It removed summary.json and `initial-faults`, which say how many faults were injected, before it wrote a record.
- **Fix.** It writes `initial-faults` first, and keeps the coordinator's files.
- **Test.** `test_a_failed_resume_keeps_the_number_of_injected_faults` in `cli/resume_test.py`.
