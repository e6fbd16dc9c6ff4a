# Dead links of a NIC's neighbors make suspects.csv name their healthy leaf

- **Found by** an independent test of 73b812c, which caused it. 0.2.0 also has a wrong suspect in this scenario.
- **How it shows.** With 3 NICs on each leaf and three silently dead NIC links in one plane, the leaf is named alone instead of two of the links: 10 of 10 seeds, and none before that commit. With 4 NICs and four dead links it is 8 of 30.
- **Likely cause,** from the code and not traced. Both targets of `probe_neighbors` are dead, so the NIC retires its healthy port, whose deliveries would have refuted the leaf.
- **Why it is open.** No fix was tried. The commit stays, since its bug took one fault on the default fabric and doubled a step's time, and this one takes three faults. A lead is to probe further neighbors before retiring the port.
- **Test.** Expected failure: `KnownIssueSuspectsTest.test_dead_links_of_both_neighbors_do_not_name_the_leaf`.
