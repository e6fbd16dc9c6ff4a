# Healthy spines were confirmed beside many dead links

- **Found by** an independent test, with meridian-field.toml at 512 hosts.
- **Symptom.** About 20 healthy spines and a plane were confirmed. With pods, so was a spine whose few links to leaves were dead.
- **Cause.** Each link paid the cost of a rare fault. The test that other links of the spine work compared logged packets with a rate for all packets.
- **Fix.** The cost of a link's outage follows their count, and a logged packet counts for its period. [The options](../suspects-common-failures.md#dead-links-and-their-spine).
- **Test.** `SlowSparseLogTest.DeadLinksOfASpineDoNotConfirmIt`, `SuspectsScaleTest.test_many_dead_links_confirm_no_spine_of_a_small_pod`.
- **Cost.** A run with over 21 dead links of a kind repeats a round of the search.
