# A wider hypothesis took plain faults

- **Found by** an independent test of the results: `results/suspects-empty-after-four-planes` and `results/known-C3-spine-absorbs-gray-link`.
- **Cause.** 0.2.0 summed the evidence over the run. Reboots of one leaf index in four planes were then cheapest as that index across all planes, which is no hardware, and a dead spine took the earlier losses of its gray link.
- **Fix.** [The model with epochs](../suspects-in-time.md) fixed both scripts. Silent reboots over many steps were still missed; [that has its own entry](suspects-link-outages.md).
- **Tests.** `SuspectsTest.test_reboots_of_one_leaf_index_in_four_planes_are_named` and `test_dead_spine_does_not_absorb_its_earlier_gray_link`. Both fail with 0.2.0.
