# Slow links were taken for congestion

- **Found by** an independent test, and the survey.
- **Symptom.** In a run with sampled logs, a link at 45 to 70% of its rate was not listed. Nor was a slower one that degraded late in the run.
- **Cause.** Only a low load refuted congestion, and that was the load of the whole run.
- **Fix.** The load is also taken from the logs during the fault, and a link that makes many packets late without an excess load is a candidate. [The options](../suspects-common-failures.md#slow-links).
- **Not fixed.** A link that never has a queue.
- **Test.** `SuspectsScaleTest.test_slow_links_are_listed_if_they_degrade_late_in_the_run` and `test_slow_links_that_carry_their_load_on_typical_hardware_are_listed`.
