# Another user's resume of a finished run failed

- **Found by** an independent test.
- **How it showed.** It exited with 3, because it could not open `.cluster/state`.
- **Cause.** The resume removed leftover images, and looked for a contact file.
- **Fix.** It does so only in a `.cluster` that it may write.
- **Test.** `ResumedRunTest.test_another_users_finished_run_is_reported`.
