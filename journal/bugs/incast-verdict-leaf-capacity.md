# The P4 verdict gave each receiver all of its leaf's links

- **Found by** an independent test of the core: `core-p4-ignores-leaf-capacity`.
- **Symptom.** Eight 512-to-1 incasts into one leaf with 2 spines took 1.03 of the step's lower bound, and P4 was `broken` at 3.88.
- **Cause.** The fair-share time and the limit of a stall counted only the receiver's ports.
- **Attempt, undone** (45459a5). `LeafShares` ran max-min fairness over all connections into the leaf, under its ports and its links. That incast then held at 1.03.
- **Not chosen,** because each excuses more than fairness needs: an equal share of the links for each NIC, and one for each connection without the limit of its receiver's ports.
- **Check.** 150 random jobs with 1 to 16 incasts into one leaf, old against new. The 32 at 1:1 have the same evidence. All 49 that were `broken` with a planted defect, a single path through a dead plane, still are.
  Of 39 others, 19 now hold and 2 with a crash are `not_tested`. The other 18 were not traced.
- **Why it is undone.** It gave [`held` for real misses](incast-verdict-failed-neighbor.md), which is worse than a false `broken`.

## The fix

A later test (`operator-p4-ignores-senders-port`) found the same at the ports of senders that also take part in an all-to-all.
Leaves now keep the successful writes that can compete, and the output judges a late incast again beside the bytes that were really delivered.
A paused or cut-off neighbor has none, so the four scripts `verdicts-p4-held-by-*` pass.

320 random jobs with 1 to 28 incasts on 1 to 32 spines, old against new: the 235 that held have the same evidence. The other 85 were `broken`.
A separate fluid model gave their worst p99 over that of a max-min allocation on the whole healthy fabric:

| Verdict now | Jobs | Ratio by the model |
| --- | ---: | --- |
| `held` | 13 | 1.07 to 2.64 |
| `inconclusive` | 44 | 1.00 to 3.47; 5 are above 3 |
| `broken` | 28 | 21 are above 3. Of the others, 3 have a stall above its limit, and 4 have 1.19 to 2.91 |

- **Wrong guess.** That delivered bytes alone settle most cases. All unused capacity goes to the judged incast, so 28 incasts at 1.06 of their ideal time have a ratio of 3.38.
  With the mean rates as the upper bound too, 30 of the first 46 stayed `broken`; with three times those, a test of the stalls and a narrower filter of faults, 13.
- **Cost.** In a job with several blocks, 48 bytes during a step for each write from an incast's sender or into its receiver's leaf. The 320 jobs took 3% longer, in one pass.
- **Open.** The four false `broken` above, and traffic on a sender's uplinks of which no leaf keeps a record: `KnownIssueIncastVerdictTest`.
- **Tests.** `IncastVerdictTest` in `scenarios/runs/incast_test.py`, and `cli/incast_contention_test.py`.
