# A sweep warned only about its first combination

- **Found by** an independent test of the open leads: `follow-up/sweep-omits-later-warnings`.
- **Cause.** Only the first combination's warnings were printed, to avoid repeats.
- **Fix.** Every combination is checked, and each distinct warning is printed once.
- **Test.** `test_each_warning_of_any_combination_is_printed_once` in `cli/commands_test.py`.
