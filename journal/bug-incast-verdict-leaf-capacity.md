# The P4 verdict gave each receiver all of its leaf's links

- **Found by** an independent test of the core: `core-p4-ignores-leaf-capacity`.
- **Symptom.** Eight 512-to-1 incasts into one leaf with 2 spines took 1.03 of the step's lower bound, and P4 was `broken` at 3.88.
- **Cause.** The fair-share time and the limit of a stall counted only the receiver's ports.
- **Fix.** `LeafShares` runs max-min fairness over all connections into the leaf, under its ports and its links. That incast now holds at 1.03.
- **Not chosen,** because each excuses more than fairness needs: an equal share of the links for each NIC, and one for each connection without the limit of its receiver's ports.
- **Check.** 150 random jobs with 1 to 16 incasts into one leaf, old against new. The 32 at 1:1 have the same evidence. All 49 that were `broken` with a planted defect, a single path through a dead plane, still are.
  Of 39 others, 19 now hold and 2 with a crash are `not_tested`. The other 18 were not traced.
- **Cost.** A leaf with an incast's receiver keeps 32 bytes for each write of the step to any of its NICs.
- **Not covered.** The receiver's leaf does not know what else its senders and their leaves carry: `KnownIssueIncastVerdictTest`.
- **Tests.** Four in `metrics/incast_test.cpp`, from `RemoteConnectionsShareTheLinksOfTheLeaf` on.
