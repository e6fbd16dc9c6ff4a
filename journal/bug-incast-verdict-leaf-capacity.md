# The P4 verdict gave each receiver all of its leaf's links

- **Found by** an independent test of the core: `core-p4-ignores-leaf-capacity`.
- **Symptom.** Eight 512-to-1 incasts into one leaf with 2 spines took 1.03 of the step's lower bound, and P4 was `broken` at 3.88.
- **Cause.** The fair-share time and the limit of a stall counted only the receiver's ports.
- **Attempt, undone** (45459a5). `LeafShares` ran max-min fairness over all connections into the leaf, under its ports and its links. That incast then held at 1.03.
- **Not chosen,** because each excuses more than fairness needs: an equal share of the links for each NIC, and one for each connection without the limit of its receiver's ports.
- **Check.** 150 random jobs with 1 to 16 incasts into one leaf, old against new. The 32 at 1:1 have the same evidence. All 49 that were `broken` with a planted defect, a single path through a dead plane, still are.
  Of 39 others, 19 now hold and 2 with a crash are `not_tested`. The other 18 were not traced.
- **Why it is undone.** It gave [`held` for real misses](bug-incast-verdict-failed-neighbor.md), which is worse than a false `broken`.
- **Tests.** The expected failures of `KnownIssueIncastVerdictTest`, for the receiver's leaf and for that of the senders.
