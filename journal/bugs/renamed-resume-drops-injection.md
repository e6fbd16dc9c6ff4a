# A resume in a renamed directory lost a confirmed injected fault

- **Found by** an independent test of the operator's tools: `operator-renamed-resume-drops-injection`.
- **How it showed.** During the control run of `--resume --control`, the directory was renamed and the same scenario was run under its former name. The resume ended with status 0, without the injected fault.
- **Cause.** scenario.toml was parsed through the directory's name, so the successor's file decided which faults were confirmed. Two other checks of a resume did the same.
- **Fix.** All three use `load_saved_scenario`, which opens the files through the locked directory's descriptor. Messages keep the user's path.
- **Test.** `test_a_renamed_run_keeps_its_fault_beside_a_successor` in `cli/resume_test.py`.
