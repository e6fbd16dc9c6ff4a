# Fixed: a brief delay of a fully loaded leaf is not named, and residual queues are

- **Found by** an independent test of the suspects.
- **Symptoms.** Under a ring on two planes, a leaf that delays by 3 us for 30 us was missed in 10 of 10 seeds. After a briefly slow fabric link, healthy NIC links were named as `delayed`.
- **Cause.** At full load a fault leaves queues that never drain. Their marks made `has_delay_step` require a large step, and without marks they passed for small delays.
- **Fix.** A step counts despite marks if both directions rise at once to one level. One delayed port names its leaf if the leaf's other packets became late at the same time. `is_residual_queue` removes a small, gradual delay that follows another fault of its plane.
- **Failed.** Accepting constant steps alone named one healthy port of that leaf, and an overloaded fabric link in the survey. Requiring every small step to be constant missed two real delays in 1,200 runs.
  Removing every residual delay that is not constant lost a 10 us delay of a spine, so large steps stay.
- **Tests.** `FaultScopeTest.test_brief_delay_of_a_fully_loaded_leaf_is_named` and `test_queues_after_a_slow_fabric_link_name_no_nic_link`.
