# Chains of dependent writes

## Problem

A 16 MB all-reduce of 16 ranks beside an all-to-all took the sum of their times, 1,242 us for an ideal 920, although the ring leaves its ports idle for half of each round.
A ring of 1 MB rounds at 4:1 took 885 us for an ideal 660, and trimmed a tenth of its packets.

The first cause was not the share. Every ring peer was also an all-to-all peer, so round 1 waited on its connection behind a write that ended with all the others, at 630 us. One such NIC stalls a whole ring.
At 4:1 a receiver forgot its sender between two rounds. Its share of the leaf's links went to the others, and the next round returned at a grant that no longer fitted.

## Why a hint

A sender can recognize a recurring connection from its second round on. Round 1 looks like any short write, and takes 270 to 630 us at the minimum share. Serving short writes first would break the order of uneven all-to-alls.
A count of the writes that follow gives the chain's size, so the existing rule applies: shares in proportion to sizes.

## Each part by itself

The all-reduce beside the all-to-all, seed 1, in us. The rows come from successive prototypes.

| Design | Time | Trimmed |
| --- | ---: | ---: |
| No hint | 1,248 | 0 |
| The chain's weight at the sender; the receiver's share is released after each write | 1,155 | 0.6% |
| ... and is kept | 1,150 | 0.9% |
| ... and the receiver counts the chain's mean load in its pauses (chosen) | 1,049 | 0 |
| Without the credit of turns, at 1.5 times the weight | 1,094 | 0 |
| A mean load that falls as fast as it rises | 1,082 | 0 |

On 40 random oversubscribed rings of 128 KB to 1.5 MB, over the time without the hint:

| Design | Geometric mean | Over 1.03 |
| --- | ---: | ---: |
| The receiver keeps the share; no further credit for the grant | 0.991 | 10 |
| ... with credit for one round trip (chosen) | 0.971 | 0 |
| ... for two | 0.980 | 2 |
| The sender also keeps its demand at the arbiter, and its uplink pacer has credit | 0.970 | 2 |
| ... without that credit | 0.989 | 8 |

Seeds that no choice was made on: 60 rings beside other traffic take 0.962 of the earlier time (best 0.78, worst 1.05), and 40 oversubscribed rings 0.951 (0.78, 1.05), with 0.1% retransmissions instead of 1.6%.
The two cases take 1,053 and 771 us at worst. 40 rings alone at 1:1 are unchanged. The simulator tests one bit at each end for each stripe, and a connection has no further byte.

The credit is also at most one buffer. With 2.6 us buffers and no trimming, a round trip of it took one ring from 950 to 1,005 us, and one buffer to 761. On 84 random jobs with small buffers that bound gives 0.999.
Without any credit on fabrics that do not trim, 30 oversubscribed rings took 0.977 of their earlier time instead of 0.941.

## Wrong guesses

- **The chain's weight belongs in the sender's `ShareTable`.** The all-to-all's catching up scales with the sum of the sizes, so its weights tripled and cancelled the gain.
- **A larger share is better.** At twice the weight the bursts overflowed the receiver, the ring stalled, and the all-to-all grew into the stall: 1,150 us.
- **Ending a chain sooner never hurts.** The other traffic can have successors too. A permutation on which an all-to-all depended ended at 907 us instead of 324, and the step took 8% longer.
- **A lower queue target makes room for the bursts.** It changed nothing. The multiple rose in each pause, because the load was below 1.
- **Chains of writes above two BDP should have no hint,** since their pauses are short. A short chain then starved a long one, by up to 7%. The hint gains about nothing for them, and the worst of 120 runs lost 11%.

## Long writes have no hint after all

On 473 rings beside other traffic (`survey_healthy.py`, family `chains`), the time with the hint over that without depends on the write's size in port buffers:

| Buffers | 1/4 | 1/2 | 1 | 2 | 4 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Geometric mean | 0.950 | 0.963 | 0.993 | 1.006 | 1.024 |
| Over 1.03 | 3 of 82 | 7 of 79 | 22 of 90 | 14 of 61 | 16 of 43 |

The receiver reserves the chain's mean load, so each burst exceeds its capacity. A buffer absorbs a short burst. A long one is trimmed or dropped, and the whole ring waits.

| For writes above 1.25 buffers | Mean | Worst | Over 1.03 |
| --- | ---: | ---: | ---: |
| The hint | 0.978 | 1.16 | 66 |
| No hint (chosen, at 1.5) | 0.977 | 1.14 | 37 |
| The hint without its weight | 0.980 | 1.22 | 54 |
| A weight of at most 8 buffers | 0.976 | 1.20 | 60 |
| No hint while the NIC has other traffic | 0.979 | 1.14 | 65 |

Without the reserved mean load, or with twice of it, 64 and 81 jobs are over 1.03. The price of the choice is a ring alone at 4:1, which gains 1.3% on average instead of 3.2%.

The losses that remain have one cause: a hinted chain outweighs a write whose successors the transport does not know, such as a block that another waits for, or a long ring.
Without any hint, 25 of 200 jobs are over 1% slower than 0.3.0 as well, and 6 over 3%.

Ring collectives in graphs get the hint from `GraphLayout::count_later_rounds`. Trees and pipelined broadcasts have none.

On two later sets of 200 jobs, from odd seeds 50001 and 60001, the limit lowers the worst ratio to 0.3.0 from 1.28 to 1.13 and from 1.32 to 1.15, and the jobs over 1.03 from 25 to 15 and from 27 to 24. The mean stays at 0.97. The target of no job over 1.01 is missed by 26 and 33.
