# A failed start left the new scenario.toml with the old list

- **Found by** an independent test of the operator's commands: `operator/scenario-saved-before-its-lists`.
- **Cause.** scenario.toml was replaced first, and each list after it.
- **Fix.** All changed files are written under temporary names first. If a list changes, the old scenario.toml is removed, the lists are renamed, and the new one comes last. In between, its temporary file shows that
  the lists are a run's.
- **Rejected.** Only reversing the order: the old scenario.toml would then stand beside new lists.
- **Test.** `test_a_list_that_cannot_be_saved_leaves_the_earlier_scenario` in `cli/user_files_test.py`.
