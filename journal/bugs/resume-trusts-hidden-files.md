# `--resume` reported another scenario's results as finished

- **Found by** an independent test of the fixes to output directories.
- **Symptom.** After `rm DIR/*; cp BACKUP/* DIR`, seed 2 exited 0 on the results of seed 1, and the restored run's own command was refused. In a copy without the hidden files, a scenario that lacked the last fault was accepted.
- **Cause.** Only hidden files said which scenario the results were of, and a copy can lack those or keep another run's. Without them, the first fix of `operator/damaged-record-refuses-resume` guessed which faults were injected.
- **Fix.** summary.json holds the scenario's checksum and the number of injected faults, and decides for a finished run. A record counts only if scenario.toml is its own. Nothing is guessed.
- **Changed tests.** The refusal in `test_a_damaged_record_leaves_the_directorys_own_scenario` is back as in 0.2.0, and the two cases that required the guess are gone or require the refusal.
- **Tests.** `RestoredResultsTest` in `cli/resume_test.py`.
