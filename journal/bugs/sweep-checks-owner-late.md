# A sweep advised `--resume` for another user's `.cluster`

- **Found by** an independent test of the operator's tools: `operator-root-resume-of-user-backup`. 0.2.0 has it too.
- **How it showed.** Root restored a user's sweep with `tar`. Each resume with workers ended with status 3 and "continue the sweep with --resume".
- **Cause.** The owner was checked after the sweep had started.
- **Fix.** `start_sweep` checks it before its first change, so the status is 2 and the advice is gone.
- **Test.** `test_workers_refuse_another_users_cluster_directory` in `cli/refusal_test.py`.
