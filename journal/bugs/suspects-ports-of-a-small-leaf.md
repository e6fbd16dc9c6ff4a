# Fixed: a few dead NIC links name their small leaf or plane alone

- **Found by** an independent test of the suspects.
- **Cause.** Two or three links carry most routes of a leaf with three NICs, and one fault is cheaper than three. The search for parts also preferred the widest ones, which deliver on other routes.
- **Fix.** NIC links are tried as parts too, and the routes of other faults no longer refute them. If up to three NIC links cover all lost connections of a leaf or a plane, the links of every smallest cover are its candidates.
- **Result.** 200 new runs with 4 to 16 NICs: runs with a wrong suspect 82 to 0, missed faults 201 to 8.
- **Cost.** In those runs, 125 faults are named alone instead of 159: a dead leaf under a ring cannot be told from a few of its links.
- **Failed.** A greedy cover of two links left 40 of 300 runs wrong. Counting each delivered packet as independent evidence split a congested leaf into six healthy suspects.
- **Test.** `FaultScopeTest.test_dead_links_of_both_neighbors_do_not_name_the_leaf`.
