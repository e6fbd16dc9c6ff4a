# A sweep labelled its rows with values that the runs did not have

- **Found by** independent tests of the operator's commands and of the results: `operator/sweep-mislabels-overridden-key`, `results/sweep-labels-overridden-key`.
- **Cause.** Keys were compared as text, but `traffic.size`, `traffic.0.size` and `traffic.0={...}` reach the same value.
- **Fix.** Each combination's assignments are applied to the document in turn. The sweep is refused if one of them replaces or removes a node that a swept one has set.
- **Rejected.** Comparing resolved paths: removing a table shifts the later indices, and adding a key to a swept table changes no swept value.
- **Test.** `test_a_swept_value_that_a_later_option_changes_is_refused` in `cli/commands_test.py`.
