# Why P3 holds in a slow pairwise all-to-all

[That all-to-all](bugs/pairwise-all-to-all-dead-plane.md) has a step of 1,776 to 2,231 us in 21 of 24 seeds, for an ideal time of 1,189. P3 is `held` in 18 of them.
The guess that the judge is defective was wrong, and it is unchanged.

| Check | Result |
| --- | --- |
| The recovery time | Judges no receiver: the plane is dead from the start |
| `pace_judge.py` on each step | 0.91 to 0.99 in those 18 runs |
| A receiver's use of its capacity while it has bytes that could have arrived, in the 40 steps over 1,500 us | 95 to 98% |
| The share of the time in which it has such bytes | 36 to 49%, against 64% in a fast step. Up to 21 senders wait at one receiver |
| A fluid model with always full ports and equal shares, with a random delay of up to 0, 2 and 4 us for each write; 8 seeds | 1,187 us; 1,375 to 1,586; 1,624 to 1,992 |

So the time is lost at receivers to which nothing is posted: each sender has one open write, and queues behind the others.
An ideal transport with equal shares does the same after a small disturbance. The promise is about the throughput that the surviving capacity allows for the posted writes.

Two limits of the pace test showed, and are now in [the docs](../docs/verdicts.md#pace):

- In the 21 `held` runs, 356 of 63,528 windows in which a receiver had 20 us of owed backlog were below 85% of its ports, at worst 64%. They pass by the definition, which owes B / H, because another receiver makes H long.
  The one that I traced is the end of a collision, where 13 writes finish together. A test of each backlogged connection was rejected when the pace was defined, for its false alarms.
- Seed 16 is `broken` at 0.79, where the outside judge gives 0.98. A receiver's leaf learns of a post one window late, so H is too short. With 4 us of that lag the outside judge gives
  0.65, 0.79 and 0.60 for seeds 8, 16 and 24, and `spray` 0.66, 0.79 and 0.59. The dip is real: 86 kB in 10 us. An exact H would need each receiver's placements for a round trip, and would flag less, so I did not try it.

By the documented definition, seed 16's `broken` is therefore wrong. A second check with `pace_judge.py` gave 0.79, 0.98 and 0.62 for seeds 8, 16 and 24, so the other two are right.
A fix would judge each slot one window later, when the drain time has every post; it was not tried. `SlowKnownIssuePairwiseTest.test_drain_time_counts_a_post_at_once` expects the failure.
