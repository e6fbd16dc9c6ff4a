# Keeping a pairwise exchange in step

## Problem

A third of the pairwise exchanges beside one failure missed P3, most with a receiver that placed nothing for 20 us. A receiver takes its rounds in order. A sender therefore waits for the member one rank
above it, but nothing holds back that member. One with a dead port falls behind it by a seventh of a round in every round, and each receiver idles for that whole lag when its turn comes. A late start leaves the same gap.

The step's time is set by the slow member anyway, so the others can send at its rate for free: 7/8 is above 85%.

## Options

Misses in `survey_default_failover.py --kinds pairwise`, with the mean slowdown. A quarter of the runs have a window of 1.

| Design | Seeds 1 to 100 | Seeds 1000 to 1149 |
| --- | --- | --- |
| Slots alone | 20 of the first 60, 1.041 | 40, 1.050 |
| The latest origin is flooded, and no member sends ahead of it | 12, 1.047 | |
| ... except by 1 us, with a window of 1, and in the last round | 6, 1.032 | 19, 1.050 |
| ... and a lead of up to R / 4 is given up at 3% of the rate, not in a pause | 5, 1.034 | 16, 1.052 |
| ... and replies carry the [retired links](bugs/pairwise-new-connections-on-dead-link.md), and a slot may begin earlier beside a slow member (chosen) | | 2, 1.042 |

Both ranges were used for tuning. [The survey](default-fabric-failover.md) has other seeds.

## Wrong guesses, and what was not built

- **Each member could follow only the one below it.** A pause would then take a hop for each member, which exceeds 200 us from about 40 members on. It was not built.
- **The slow member's rate is 7/8.** It also waits 1 to 2 us for each slot, since the previous write arrives through standing queues. Each wait became a pause of all members, and receivers were already at 87%. That needs both the gradual rate and the earlier start.
- **An earlier start is always harmless.** Rounds then overlap by 4.5 us, where `PairwiseExchangeTest` allows 3. It is now limited to the time in which receivers have spare capacity.
- **A smaller tolerance smooths the rate.** R / 16 gave 7 misses of 60 for 8, and R / 4 gave 10.
- **Relative times would need no common clock.** An error in the estimate of a hop's delay grows around each cycle of the flood. Origins are therefore absolute, and a NIC ignores a clock that disagrees.

## Cost

Every stall of one member now stops all. Beside a dead fabric link that new connections kept finding, single runs took 1.2 to 1.4 of their ideal time, until the replies named the link.
A NIC forwards one header to about log2(rounds) peers for each microsecond of new lag, or every four round trips beside a dead port.
