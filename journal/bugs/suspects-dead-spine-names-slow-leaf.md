# A dead spine also named a healthy leaf as slow

- **Found by** an independent test of the reports. 0.2.0 is right.
- **How it showed.** With one of eight spines down under a permutation, 9 of 20 seeds named a leaf of that plane.
- **Cause.** `is_residual_queue` keeps a component with less than 95% of its nominal traffic, since senders avoid it. The dead spine alone left the leaf 91 to 92%.
- **Fix.** The limit applies to the traffic of the live spines. No seed of the 20 names a leaf.
  Of 200 runs with dead spines or links, half of them with a later delay or slow component, those with a wrong suspect fell from 23 to 8.
- **Cost.** None in those runs and 1,200 random ones.
- **Failed.** With the usual limit of 3 for the delay step, a leaf with a real delay of 2 us (a step of 2.5) was removed. With 1.5, one queue (1.8) stayed. The limit is 2 at such low traffic.
- **Tests.** `test_queue_after_the_outage_of_a_spine_names_no_leaf`, and `test_delayed_leaf_is_named_after_the_outage_of_a_spine` for the limit.

Open: an independent test found a cost. A leaf with a real delay of 5 us beside a dead spine is missed in 6 of 20 seeds instead of none. The fix stays, since its bug needed only one fault.
No repair was tried. `test_delayed_leaf_is_named_beside_a_dead_spine` is expected to fail.
