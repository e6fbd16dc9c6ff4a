# Earlier outages of its links hid a dead spine

- **Found by** an independent test of the suspects' rule for dead links.
- **Symptom.** A spine that died after brief outages of three of its four links had no row, in 3 of 3 seeds. 0.4.0 confirmed it.
- **Cause.** The rule that keeps dead links from confirming healthy planes discounted a switch's events on any link that had an outage, at any time of the run.
- **Fix.** A link counts as dead from the first event of an outage until a logged packet crosses it again. The intervals alone would not do, since a dead link's probes follow them.
  The time is not extended backwards: a link can take the last events of its dead spine, and would then hide the earlier ones.
  My first version let any interval start that time, and passed only the first of the three seeds: in the others a link had taken the first event of the spine's outage. An interval now needs a quarter of the events of its outage's largest.
- **Rates.** In 50 drawn runs with such outages before a dead or lossy spine, the spine is listed in 75% and confirmed in 52%; before, 45% and 2%; 0.4.0, 67% and 48%.
  The other runs have little loss, or the search gives the spine's outage to links that have already failed once. 50 runs with 8 to 24 flapping or dead links have the same 807 confirmed rows, none healthy.
- **Test.** `SuspectsScaleTest.test_dead_spine_is_confirmed_after_outages_of_its_links`, which was an expected failure.
- **Cost.** One pass over the logs in a run with a dead link.
