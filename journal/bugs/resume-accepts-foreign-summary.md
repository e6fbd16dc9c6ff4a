# `--resume` took another run's summary.json for the results

- **Found by** an independent test of the operator's tools: `operator-foreign-summary-without-workers`, `operator-released-summary-adopted-by-other-run`.
- **How it showed.** A backup of an unfinished run was restored over a finished one. The resume gave status 0 if the backup had no record, or if the summary was that of 0.2.0; it then also removed the restored checkpoint.
- **Cause.** [The first fix](resume-accepts-other-scenarios-rows.md) tried to tell a restore from an edit of scenario.toml, by the record. A summary without a checksum was compared with nothing.
- **Fix.** A finished summary must be that of the scenario.toml beside it, whatever else is there. The message gives the remedy for both causes.
  For 0.1.0 and 0.2.0 the seed, the numbers of steps and traffic blocks, and the rows of writes.csv are compared.
- **Rejected.** Refusing only if a CSV file's size differs as well: two runs can have equal sizes.
- **Cost.** An edited scenario.toml is refused even if the original scenario is passed, as in 0.2.0. A resume reads the writes.csv of each finished run of 0.1.0 or 0.2.0.
- **Limit.** Those releases store nothing else of the scenario, so another scenario with the same four figures passes.
- **Tests.** `ForeignSummaryTest` in `cli/refusal_test.py`.
