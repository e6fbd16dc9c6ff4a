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
