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

Seeds that were not tuned on:

| Seeds | Healthy | Part | Of rows | Lasting confirmed | Listed | Brief confirmed |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 13000001-13002000 | 2 | 12 | 3,773 | 87.3% | 98.1% | 83.8% |

The cost is in brief faults (86.5 to 88.5% before), and in several delayed ports of one plane with entropy labels, which are now candidates.

## Wrong guesses

- **The dead spine was a tie that only the prior decides.** In most such runs a few packets between the two working links had arrived. The model cut the outage into intervals around them,
  at 12 nats each, against 12 for each of ten links.
- **Weighing logged events 16 times is enough for sampled runs.** One NIC had 4,442 reports against its link's 243 logged losses.

## Still wrong

- With entropy labels, a dead link on every leaf of a plane cannot be told from a spine.
- Two losses on one NIC, of a leaf that loses 0.03%. A margin of 4 allows that in about 2% of such ties.
- The far end of a faulty link's routes in a sampled run: both wrong rows of the new seeds.
