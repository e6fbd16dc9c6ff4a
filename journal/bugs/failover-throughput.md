# Throughput stayed below 85% for over 200 us after one failure (partly fixed)

Found by the project's own surveys and an independent test of failover: `failover/leaf-down-all-to-all`, `failover/link-down-uneven-all-to-all`, `failover/plane-down-main-job-512`.
That test also found most of the causes below, and had trial patches against 0.2.0. The tests are in `scenarios/runs/failover_test.py` unless named.

## Dead plane under the main job: the posting order

Posting 511 writes takes 300 us on typical hardware, and jitter decides whether a host posts its ring before or after them. A ring that came first had two rounds' worth of turns, so the two classes of NICs stayed
at different positions in the round, and each receiver had an overload and a gap in every round. A ring that came last lagged by 300 us. Its catch-up was scaled by the sum of the active sizes, which falls to 0 in the last round.

The main job's traffic on 512 NICs with 3/8 of the sizes, seeds 1 to 3. Each row adds to the one before:

| Change | Mean pace | Lowest | Slowdown | Trimmed |
| --- | ---: | ---: | ---: | ---: |
| None | 0.861 | 0.814 | 1.024 | 0.28% |
| A heavier write has one turn a round while the all-to-all is being posted | 0.907 | 0.850 | 1.018 | 0.20% |
| It catches up from the start, scaled by the largest sum of sizes | 0.935 | 0.916 | 1.018 | 0.22% |
| The virtual time returns to the true round after the last post | 0.944 | 0.924 | 1.017 | 0.22% |
| The permuted ranks below | 0.925 | 0.918 | 1.018 | 0.13% |

The first few posts drive the virtual time ahead by a number of rounds that depends on their intervals, and the ring resumed only there. Telling the receiver the raised size made everything worse (0.923, 0.29% trims).
With the full sizes on 4,096 NICs, no window is below 0.90, and none in the last 1.4 ms below 0.96. Tests: `AllToAllBesideBulkTest`, `test_all_to_all_and_ring_beside_a_dead_plane`.

## Dead leaf: adjacent ranks

Once only the slower leaf's NICs were left, they served a receiver in adjacent slots: one burst a round. Ranks are now multiplied by a golden-ratio stride. The pace goes from 0.81 to 1.00 with 64 hosts, and from 0.81 to 0.94 with 24.
With 16 it was never missed, so rounds of under R / 2 keep their order. Permuting the NIC ids of writes without a hint changed nothing.

**The stride exposed another defect.** With a tenth of the links down, the slowdown rose from 1.13 to 1.22. Consecutive turns now went to different leaves, and three losses in a row by chance retired the NIC's own port.
Once over eight links are retired it takes seven, as with entropy labels: 1.11, and 1.07 instead of 1.09 in the case `tenth-of-links-down`. Also ignoring sporadic losses gained under 1%.
Test: `test_dead_links_do_not_retire_a_healthy_port`.

## Uneven sizes: a short turn cost a whole one

A connection to a peer with seven planes got 7/8 of its share, and the eighth port idled. With few peers and no hint, the turn now counts in proportion, and the port serves the next peer.

| Change | Pace misses, 60 seeds with a dead link | Slowdown | Pace misses, 12 seeds with a dead leaf |
| --- | ---: | ---: | ---: |
| None | 3 | 1.0073 | 2 |
| Counted in proportion | 1 | 1.0072 | 0 |
| And no idle port | 1 | 1.0066 | 0 |

With 511 peers the two doubled the trims, hence the limit to rounds of at most R. The margin is thin: three of the script's five seeds had a pace of 0.86 to 0.88.

**Lending the port without a limit was a regression.** Beside a dead leaf, it overloaded the other peers' ports in that plane, and suspects.csv named healthy links. In 207 uneven all-to-alls at 1:1:

| The port serves the next peer | `broken` | Runs with several rows in suspects.csv | The script's seed 11 |
| --- | ---: | ---: | --- |
| Before all changes | 20 | 22 | Misses |
| Always | 15 | 38 | Holds |
| Never | 11 | 24 | Misses |
| While the NIC has few marks | 13 | 24 | Misses |
| While under a fifth of its recent stripes lack a plane (chosen) | 10 | 24 | Holds |

The two further runs name a failed spine that was missed before. Two of the 207 take 3 and 4% longer, and the mean is unchanged. Test: `test_spare_ports_do_not_overload_healthy_links`.

## Other fabrics at 1:1

Of 666 survey fabrics with one peer a NIC, 7 were `broken`.

- **Port weights oscillated** with a period of 60 us where the queue is shorter than a round trip. Scaling the proportional gain by D / R left 5. The default fabric is unaffected.
- **One transient queue excluded a plane** near the end of a long write, 500 us later, since only late packets lowered a port's excess delay. Timely stripes now do too, which left 1.
- **Not kept:** no delay for marks if the receiver has one sender. It removed no miss, and two of 150 mixed jobs took 9 and 10% longer.

## The judge asked for parts of packets

At 2:1 with two planes, a NIC with one port left sends 59 packets in a window to 15 receivers. Each was allowed 4.007, so 85% meant four whole packets in every window, or 60 in all: no transport could pass.
I first let every window that is not empty lack almost a packet. An independent check found that weaker: it passed the real losses of seeds 960356 and 960176, with about 60 packets a window.
Its replacement, in `spray` and in `failover_judge.py`, adds that part only as far as the window is within two packets of the full capacity. Seed 1 of `test_oversubscribed_all_to_all_beside_a_dead_link` passes through it;
seed 2 has a real dip, and stays an expected failure. At 3 to 5 Gbit/s, a planted loss to 70% is `held` if too few packets remain for the pace test.
Tests: `RecoveryTest.WindowOfManyPacketsIsNotRounded`, `check_slow_links`. The surveys below were judged with the weaker rule.

## Surveys

Runs that are `broken`, before and after all of the above, the judge's change included:

| Survey's scenarios | 1:1 | 2:1 |
| --- | ---: | ---: |
| `survey_failover.py`, 480 from seed 960001 | 5 to 3 of 320 | 10 to 9 of 160 |
| `survey_recovery.py`, 500 from seed 800001 | 12 to 7 of 257 | 36 to 34 of 243 |
| The same, 400 from seed 850001, on which nothing was tuned | 7 to 7 of 211 | 22 to 21 of 189 |

## Open

`SlowKnownIssueFailoverTest` has a case of each.

- **Uneven sizes beside a dead leaf:** 4 of 30 seeds are `broken`, instead of 11, all by the recovery time. In two such runs that I traced, a receiver has two senders left, which give it 75 to 80 packets a window in stripes of 7 or 8.
  One stripe less from each fails the window. Shorter stripes for slow connections were not tried.
- **511 peers without a hint** (sizes that differ by over 1/16), on typical hardware beside a dead leaf: the pace is 0.2 in the last 200 us, as before, and 0.6 in the control. The slowdown is 1.04.
- **2:1** is not improved. At 1:1, the three misses of the first survey have entropy labels on two planes of 50 Gbit/s.

## The full job

With typical hardware and plane 3 silently down from 3 ms, P3 is `held` for seeds 1 and 2 without a control. Seed 1 recovers in 108 us, where 0.2.0 took 239, and seed 2 in 114 us. Both have a slowdown of 1.008 and a pace of at least 0.89.
Seed 1 also names one healthy link as lossy (plane 7, leaf 421, spine 96). That run needs 54 GiB, and I have no small case of it, so it has no test of its own.
