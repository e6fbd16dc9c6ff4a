# Suspects: components that share their routes

## Problem

The target is at most 0.1% healthy rows among the confirmed ones. [The model](suspects-one-model.md) had 0.26% on seeds 9500001-9502000, and that set was a lucky one:
seeds 11000001-11002000 gave 28 of 3,758 (0.75%), with 84.8% of the lasting faults confirmed.

Nearly every wrong row had one cause. Two explanations had the same events on their routes, and the score chose by something that is no evidence:
the cost of being several, or the fit of a rate whose exposure is only estimated. Margins of hundreds of nats came from that, so a larger margin was no fix.

## Changes

The 31 seeds of both sets and of 12000001-12000200 that confirmed a healthy row, after each group of changes. The groups were not measured one change at a time.

| Change | Kind of run | Seeds still wrong |
| --- | --- | ---: |
| A spine is compared with the common failure of a set of links that covers its events. The set costs the logarithm of a binomial, and gains the packets between the other links | Dead links to all leaves but two: about half of the 31 | |
| With entropy labels, the test for a pooled fault counts the pool's events, whether or not the model has the pool | A dead uplink read as three NIC links | |
| A logged loss explains reported losses too, and outweighs them | Sampled runs, peers of a lossy link | 6 of the first 23 |
| Stray events do not make a pair of links affected. With complete logs, the pairs without any packet add their priors | The same spines under sparse traffic | |
| Many reported losses without a logged one are no proof | Sampled runs | |
| A rival with one component outside the model has the margin of a single one. Rivals of two links share them between suspects | A NIC between two dead peers, a host for its two NICs | |
| The search restarts from switches alone | Five lossy leaves read as 16 NICs | 3 of 31 |
| The candidates for a larger fault are rivals too. Covering links that win by the margin replace their spine | Local traffic under lossy leaves | 2 of 31 |

That version met the target on one new set, and missed it on the next. Each further set then showed two to four kinds of run, which led to these changes:

| Change | Kind of run |
| --- | --- |
| A component whose events are all on the routes of other faults, which have events elsewhere too, is no proof, whatever the rates | The peers of a delayed or flapping link |
| Two suspects with the same rivals are replaced together | Two NICs for their two peers; both peers of one link |
| Once a NIC or a host is confirmed, a pair of its kind costs less | A NIC between two lossy ones; a leaf for its two paused hosts |
| A plane or leaf is compared with the few NICs that cover its events. A set of switches needs four events a plane | 23 losses on 5 NICs confirmed a leaf in 7 planes |
| A further margin below ten events; lost headers beside trims are no proof below eight | Chance; a healthy incast with 4 KiB for headers |

Each row is 2,000 seeds that its version was not tuned on:

| Version | First seed | Healthy | Part | Of rows | Lasting confirmed | Listed | Brief confirmed |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Before | 11000001 | 28 | 49 | 3,758 | 84.8% | 95.4% | 86.5% |
| The first table | 13000001 | 2 | 12 | 3,773 | 87.3% | 98.1% | 83.8% |
| The same | 14000001 | 10 | 19 | 3,672 | 85.7% | 98.3% | 85.8% |
| Other faults' routes, covers of planes | 16000001 | 11 | 38 | 3,777 | 86.8% | 98.2% | 84.4% |
| Covers of leaves, pairs of NICs | 18000001 | 5 | 18 | 3,492 | 82.9% | 97.9% | 79.6% |
| Final | 22000001 | 5 | 27 | 3,878 | 85.4% | 97.6% | 88.0% |
| Final | 23000001 | 3 | 4 | 3,695 | 88.0% | 98.4% | 87.0% |
| Final, with tail parity and the new path health | 24000001 | 3 | 24 | 3,712 | 87.3% | 97.9% | 86.1% |
| The same; a NIC needs more than a few lost control packets | 25000001 | 2 | 1 | 3,910 | 89.0% | 98.1% | 86.3% |

Together these four sets have 13 healthy rows in 15,195, or 0.086%. So few rows do not show that the true rate is below 0.1%. Of the 51 seeds that any earlier version got wrong, 9 still are.

The recall came back by recording which rule had left each true fault a candidate. Of 1,323 lasting faults, the joint replacement had cost 32 while a spine could be the rival, and then none;
the spines' covers 25, and 11 without sets of spines; the small covers 17, and none with a prior on their size; the pooled test 19, and 7 without links that affect all their packets. About 100 are ties from the start, such as those of two leaves.

## Wrong guesses

- **The dead spine was a tie that only the prior decides.** In most such runs a few packets between the two working links had arrived. The model cut the outage into intervals around them,
  at 12 nats each, against 12 for each of ten links.
- **Weighing logged events 16 times is enough for sampled runs.** One NIC had 4,442 reports against its link's 243 logged losses.
- **One set of 2,000 seeds measures 0.1%.** One run can have seven wrong rows, and the same version gave 2 and 10.
- **A larger margin is the cheap remedy.** On 16000001, a margin of 7 for 4 removed 2 of 11 rows and 1.1% of the recall; 13 removed 5, and 5.4%.
- **A direction's share of the logged packets estimates its exposure.** A link's estimate is what it would carry if no sender avoided it, but a direction's had the avoidance in it.
  So the two peers of a lossy link had 20% less exposure for the same packets, and gained 26 nats on 114 losses. The share is now that of all planes.
  That came after the table: its last two sets' sampled runs then confirmed 210 of 288 lasting faults instead of 215, and still no healthy row.
- **All packets late means the link itself.** With entropy labels, a connection's control packets can all have one label, so only its data counts for that rule.
- **A fault explains reports in its own plane only.** Two dead leaves made a sender report losses in the other planes too, which listed its NIC.

## Still wrong

- With entropy labels, a dead link on every leaf of a plane cannot be told from a spine.
- Among many lossy NICs, a healthy one between them: four of the five rows of 22000001 are in that family.
- With entropy labels, a NIC link for a delayed or dead spine or fabric link on its few routes. Asking such a link for several peers changed nothing.
- The far end of a faulty link's routes in a sampled run.

The rules added about 600 lines to a model that was already over its budget. Several of them say the same thing, that an explanation which covers the same events is a rival,
and one search for such covers with a prior on common failures should replace them.
