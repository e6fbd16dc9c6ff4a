# Fixed: an outage named the ports of its peers

- **Found by** `survey_suspects.py`, as the most frequent wrong `lossy` suspect.
- **Cause.** A NIC's link carries less once its peers in that plane are behind a dead leaf, so it passes for a link that senders avoid. Its overflows, and losses in the outage that were declared late, then name it.
- **Fix.** `is_side_effect` removes such a link if another suspect's outage explains most of its unexplained logged losses, and the rest are below a quarter of the declared ones.
- **Result.** Wrong suspects fell from 81 to 66 in the 2,100 runs used for tuning, with one more miss, and from 33 to 29 in 1,600 new runs, with one miss fewer.
- **Failed.** Applying it to all components missed 5 more faults, all of fabric links.
- **Test.** `test_dead_leaf_names_no_port_of_its_peers`.
