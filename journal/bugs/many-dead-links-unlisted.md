# Thousands of dead links were not listed

- **Found by** an independent test at scale.
- **How it showed.** Of 6,550 dead links among 16,384 NICs, suspects.csv listed 216.
- **Cause.** A switch kept 32 reports in an epoch. That left under eight for each dead link, which did not pay for the link against a loss rate of the whole fabric.
- **Fix.** A switch keeps 32 for each link that has four times the events of its median link. A dead switch has no such link, so its limit is unchanged.
- **Test.** `EvidenceTest.EachOfManyDeadLinksOfALeafKeepsItsEvents`.
- **Cost.** The search has up to four times the events. Where half of a spine's links are dead, they are more often candidates beside the spine: see [the rates](../suspects-many-steps-and-faults.md).
