# Second trims on long links

## Problem

A skewed all-to-all of 2 MB on 50 us links took 1,500 us against an ideal of 933. Each write is sent before its first grant, so the first trims are unavoidable. A log of one hot receiver's arrivals showed
that the retransmissions then came at 1.15 to 1.35 times its rate, into a buffer of 10 us. About 600 were trimmed again, which cost another round trip of 400 us.

## Options

Change of the step time, two seeds, three steps, typical hardware. The incast is 16 times 4 MB on 50 us links. The last two columns are over 13 jobs on links of 5 to 50 us.

| Change | Dispatch, us | Incast | Mean | Worst |
| --- | ---: | ---: | ---: | ---: |
| None | 1,447 | | | |
| A: the pacer's credit is at most one buffer (one seed) | 1,529 | +14% | +1.3% | +14% |
| A, and B: a burst beside other connections drops its earlier grant | 1,221 | +26% | -0.5% | +26% |
| No share is ever released | 1,386 | -32% | -5.7% | +2.4% |
| A and B, and no share is released | 1,280 | -42% | -7.7% | +2.2% |
| A and B, and retransmissions release none | 1,295 | -40% | -7.3% | +0.3% |
| **A and B, and C: no higher grant after the release** | 1,268 | -43% | -10.2% | +0.7% |

A alone fixes the first step (1,225 us), but the later ones then start from grants that suit other receivers. C costs the dispatch 47 us, and is what helps incasts: once all senders had released their shares, each was granted the whole line rate.

On three new seeds and 21 jobs, with 400 Gbit/s and 48 KiB buffers too: -6.8% in the mean. Three jobs lost over 1%: 4.9% (another skewed all-to-all on 50 us links), 1.7% and 1.0%. B and C apply only with R above 3 D, and A above 6.7 D, so the default fabric is unchanged.

## Wrong guesses

- **Parity can cover the second trims.** They were about 40 for each write, against 4 rows.
- **Every idle connection should drop its grant.** The dispatch gains as much, but repeated incasts lose up to 23%.
- **The multiple should stay at 1.** That changed nothing for the dispatch, and an incast took 70% longer.
- **Pacing 5 to 15% below the grant** gave 1,539 to 1,603 us.

## An equal start

The dispatch still took 1,266 us. Its senders finish their first flight at 305 us, and the first NACK returns at 420, so the hot receiver idles for the difference. In a survey, any trim at all made the step last its first flight and two round trips.
A sender cannot see the hot receiver, but 1 / n of the line rate for each of n peers overloads none.

| Start of an uneven burst | Dispatch, us | 30 skewed all-to-alls on links of 5 to 100 us, over the earlier time |
| --- | ---: | ---: |
| Shares by size | 1,263 | 1 |
| 1 / n, where n counts the connections that still have a backlog | 1,246 | 1.07 |
| n is the peak of the burst | 1,215 | 0.90 |
| ... and a margin of 3 to 5% | 1,236 | 0.87 |
| ... and a near receiver's first grant raises nothing for a round trip (chosen) | 1,177 | 0.85 |

The second row is why an earlier attempt failed: the heavy writes sped up as the light ones ended, and were trimmed at the worst time.

On 45 new seeds, skewed all-to-alls take 0.87 of the earlier time, and retransmit 3% instead of 15%. Independent random sizes take 0.997, windows 0.996, and either beside a permutation 1.009.
**This is a trade-off.** Where no receiver is hot, a heavy write is slowed for nothing, by up to a round trip: 7 of those 45 jobs lose over 3%, the worst 46%, and the worst of 45 others 71%. The bound of a third of the write's share limits that.
Exempting a write with most of its NIC's bytes did not help. With a round trip below three buffers the rule gains 0.5% for skew and loses 1 to 5% for random sizes, so it is off there.

## The equal start needs a hint

`bench/transport/survey_healthy.py 0.3.0 long-links` showed that the trade-off was worse than recorded: of 210 jobs, 55 were over 1% slower than 0.3.0, 38 over 3%, and the worst 35%.
The cause is missing information. A sender with one heavy write sees the same backlog whether its receiver is hot or not, and no packet can tell it within a round trip. Any rule that slows the first case slows the second.
The application does know: an MoE dispatch gathers all counts first. So a write can now name its fan-in, and nothing else starts slowly.

Geometric mean, worst ratio to 0.3.0, and jobs over 1.03. The first block has 180 jobs without incasts, the second 210.

| Design | Mean | Worst | Over 1.03 |
| --- | ---: | ---: | ---: |
| The equal start | 0.946 | 1.45 | 49 |
| No equal start; A, B and C | 0.984 | 1.22 | 20 |
| None of them | 0.999 | 1.22 | 4 |
| The hint; A, B and C | 0.938 | 1.86 | 36 |
| ... and an unhinted write on the connection cancels it, and wide jitter withholds it | 0.928 | 1.22 | 21 |
| The equal start | 0.934 | 1.35 | 38 |
| The hint, no B; C only with a hint or a single peer, A only with a hint | 0.920 | 1.06 | 4 |
| ... A with a single peer too | 0.906 | 1.06 | 3 |
| ... half a buffer of first credit, and a margin of 1.5% instead of 4% (chosen) | 0.903 | 1.06 | 2 |

B was needed only for the dispatch, which the hint now starts. A and C pay where the receiver bounds the rate, and cost where the NIC's other peers do.
What is lost: a skewed exchange from a list, a graph or a size range has no hint, and takes as long as in 0.3.0.

Wrong guess: a fan-in concerns only its own write. A permutation's write behind it on the same connection kept the low rate for a round trip, which was the 1.86.

Two later sets of 200 jobs, from even seeds 50000 and 60000, on which nothing was chosen: 0.915 and 0.887 of the time of 0.3.0, with 14 and 18 jobs over 1.01, and 5 and 10 over 1.03. The equal start had 53 and 48 over 1.03.
The worst, 1.28 and 1.49, each lose a round trip to a few drops or trims that 0.3.0 happens not to have; the second is an incast, and is the same with the equal start. Skewed exchanges lose up to 12%.
