# A refused resume had removed results

- **Found by** an independent test.
- **How it showed.** Root resumed a user's run. summary.json, report.html and suspects.csv were removed, and then `.cluster` was refused with status 3.
- **Cause.** Its owner was tested after the first changes.
- **Fix.** `RunStore` tests it with its other checks, for runs, control runs and a sweep's runs.
- **Test.** `ResumedRunTest.test_another_users_cluster_directory_is_refused_before_any_change`.
