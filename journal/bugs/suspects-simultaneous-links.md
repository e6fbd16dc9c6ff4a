# Dead links read as their spine, or as congestion

- **Found by** comparing suspects.csv with the faults of `bench/transport/cases/tenth-of-links-down.toml`: one healthy spine in place of its three dead links, and nothing for one link that was dead in three planes.
- **Cause.** Three of eight links carry 64% of a spine's routes, and three rates in each epoch cost about what they gained: the split lost by 6 in log-likelihood. That the spine's other routes delivered did not count.
- **Fix.** `source_parts.cpp` covers a source's connections with up to eight narrower components, and splits it if a fifth of its sampled traffic was delivered past them. That case went from 199 of 205 links and a spine to 205.
- **What failed.** Allowing for the overlap of the parts in the existing split changed nothing. Splitting a source in several planes named a spine for late ACKs; allowing it only for outages missed the dead links again,
  so no part may carry more than its share.
- **Open.** Parts with over 80% of a switch's traffic, such as five of eight links or two of four, still read as the switch. A lower bound on the delivered share would need to tell those deliveries from the ones before and
  after a short outage; that was not tried. `KnownIssueSuspectsTest.test_most_links_of_a_spine_do_not_name_it` shows it.
- **Test.** `SuspectsTest.test_dead_links_of_one_spine_or_in_three_planes_are_each_named`.
