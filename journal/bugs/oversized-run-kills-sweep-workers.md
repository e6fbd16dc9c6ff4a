# One run that exhausted memory ended every worker of a sweep

- **Found by** an independent test of the open leads: `follow-up/oversized-run-kills-sweep-workers`.
- **Cause.** A run's lost workers were replaced before any queued run started, without a limit.
- **Fix.** A run that has lost more workers than its smallest group has, or as many as the sweep has left, is queued again. Its combination starts once all others have ended. With that alone, the script lost 2 of 3 workers, and the third finished the other 24 runs.
  Several seeds of such a combination start at once and would still end every worker, so a sweep's worker that fails to allocate now leaves the run and joins again. It exits at its third failure in one run.
- **Limit.** A worker that the kernel kills cannot join again. That needed [another fix](kernel-kills-all-sweep-workers.md).
- **Rejected.** Failing the run: the sweep cannot tell the kernel's kill for memory from any other loss, and a sweep must finish whichever workers fail. A later start costs no result.
- **Tests.** `SchedulerTest.ARunThatKeepsLosingWorkersWaitsForTheOtherCombinations`; `test_a_run_that_ends_its_workers_does_not_end_the_other_runs` and `test_workers_that_all_run_out_of_memory_finish_the_other_runs` in `cli/sweep_test.py`.
