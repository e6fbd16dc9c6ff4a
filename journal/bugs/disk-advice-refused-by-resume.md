# A sweep's advice for a full disk was refused by `--resume`

- **Found by** an independent test of the open leads: `follow-up/disk-advice-refused-by-resume`.
- **Cause.** One message served the refusal at the start and the stop in the middle, where another `--set` makes it another sweep.
- **Fix.** Only a sweep that has not started advises `--set output.writes`.
- **Test.** `test_no_run_starts_once_another_program_has_taken_the_disk` in `cli/sweep_test.py`.
