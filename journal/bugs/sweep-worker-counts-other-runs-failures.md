# A sweep's worker exited after one memory failure in each of three runs

- **Found by** an independent test of [the fix for refused threads](refused-thread-ends-sweep-workers.md): `operator-v-worker-counts-other-runs-failures`.
- **How it showed.** A worker that could not hold three large lists exited, and the run with a small list was never computed.
- **Cause.** The worker took the run's id after it had deserialized the scenario, so a failure there counted for the previous run.
- **Fix.** It takes the id first.
- **Test.** `test_a_scenario_that_a_worker_cannot_hold_counts_for_its_own_run` in `cli/sweep_test.py`. With three seeds of one combination it passed without the fix, since that combination is deferred after one failure.
