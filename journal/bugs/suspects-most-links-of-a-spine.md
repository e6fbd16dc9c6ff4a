# Most links of a spine named the spine, and a dead link read as lossy

- **Found by** the tests of earlier fixes, as their remaining cases.
- **Symptom.** Six dead links of a spine's eight named the healthy spine. A dead link that lost three packets was `lossy`.
- **Cause.** Parts with over 80% of a switch's traffic counted as the switch, since the sample of arrivals was too small to show more. Three losses made no outage in the senders' counters.
- **Fix.** In [the delivery log](../suspects-delivery-log.md), the connections between the two other leaves lose nothing meanwhile, which outweighs the cost of six faults. Three or more logged losses without an arrival between them are `down`.
- **What failed.** Splitting the source alone changed nothing, since the search for common causes merged the links again. Without a least duration of a round trip, a lossy plane became two leaves when its fault began as the traffic ended.
- **Tests.** `SuspectsTest.test_most_links_of_a_spine_do_not_name_it` and `test_dead_link_with_few_losses_is_down`.
