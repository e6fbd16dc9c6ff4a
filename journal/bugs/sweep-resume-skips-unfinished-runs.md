# A sweep's `--resume` compared no scenario for a killed run

- **Found by** an independent test of the operator's tools: `operator-sweep-resume-replaces-table-beside-killed-run`.
- **How it showed.** With the finished runs removed, a resume with another scenario, or another swept key, replaced their rows of sweep.csv.
- **Cause.** Any remaining run counted as proof of the scenario, but one without a summary and a record was never compared. The table's header was ignored.
- **Fix.** Every run with a valid scenario.toml is compared, and only a compared run is proof. The header must have the planned keys. With no run left, the message no longer advises moving the tables, which led to another refusal.
- **Limit.** A change that shows in no remaining run, such as in a list file that only the removed run reads, is not seen: a row holds no scenario.
- **Tests.** `RemovedRunsTest` in `cli/refusal_test.py`.
