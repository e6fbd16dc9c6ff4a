# Two slow recoveries behind deep buffers (one open)

An independent test of the transport found both. 0.2.0 has neither, and no write fails.

## A flapping NIC

With 8 MiB buffers, a NIC that is down for 240 us of each 300 delays its step to 1.6 ms, against 0.28 in 0.2.0. [Early retransmissions double their interval](early-retransmission-flood.md), and miss the up intervals.

| Attempt | The step | Why it was not kept |
| --- | --- | --- |
| Begin a silence when the backoff withholds a retransmission and the queries are unanswered | 0.29 ms | Of 1,060 random jobs 30 were over 10% faster, but 9 slower, up to 8.5 times under faster flaps, and two had a new `broken` verdict |
| Also retransmit at once after the probe's reply | 0.29 ms | The same slow jobs |
| An interval of a quarter of the stall time, instead of half | 0.57 to 1.3 ms | Too little gain |
| An eighth | 0.28 ms | Up to 2.7 times the retransmissions in ten jobs, of which nine were faster. It is the flood that the backoff removed, and the best lead |

The fix: while the backoff withholds a retransmission, the oldest stripe is queried instead, and a reply releases it. The step takes 0.28 ms, with 685 retransmissions instead of 1,058.
Of 400 new random jobs with 1 to 3 ms of flapping, 57 are over 1.3 times faster and 14 that much slower; P4 is `broken` in 59 instead of 65. The worst takes 12 times as long: its up time is one round trip, so the data that follows a reply always misses it.
An eighth, tried again, made 19 of 600 jobs slower, against 5. Test: `FlappingNicTest.test_deep_buffers_do_not_delay_the_recovery`.

A third attempt at the up time of one round trip is not kept either. Each rule gives its test the 0.12 ms of 0.2.0, instead of 5.8.

| The backoff | Of 300 brief flaps, over 1.3 times faster, and slower | Why it was not kept |
| --- | ---: | --- |
| Exempts one stripe of the NIC in each round trip | 21, 12 | Up to 14 times slower |
| Restarts with each answer | 16, 10 | 3 of 200 jobs with a slow NIC took 1.6 to 2.3 times as long |
| The same, for the oldest stripe | 4, 9 | No gain |
| Ends once the peer has answered in the stall | 16, 4 | A ring through a slow NIC took 2.2 times as long |
| The same, unless a late ACK shows that data arrives | 27, 5 of 600 | An incast into a slow NIC took 3.3 times as long, with P4 `broken` in 21 of 21 seeds instead of none |

Until its first data arrives, a slow link behind a deep buffer answers queries as intermittently as a flapping one.

## An uneven incast beside a slow plane

With 4 MiB buffers and one plane of four at a tenth of its rate, p99 is 4.8 to 5.5 times the fair share. The slow plane's queue raises `estimate_queue_time`, so its packets are not repeated on a healthy plane.

| The estimate ignores the measured round trip | `broken` seeds of 6 |
| --- | ---: |
| Never | 6 |
| If a member is placed | 6 |
| Always; after progress since the stripe was sent; or with a known fault | 1 |
| While any route has a penalty | 0 |

The last rule made 12 of 1,060 random jobs over 10% faster and 9 slower, up to 1.9 times, with one new `broken` verdict. Together with [the fix of the grants](finishing-writes-lower-grants.md) it failed
`LaterStepTest.LossTestsDoNotFillASlowReturnPath`, so it was not kept. Without the resumption at the lowest grant, 4 seeds are `broken`.

A second attempt found that this rule also makes one flapping NIC 2.9 times slower over 16 seeds. Only penalties for a delay change nothing, since the slow plane counts as lossy. With a query timeout above 6 `min_rtt` and later progress as further conditions,
4 of 12 seeds stay `broken`; of 300 random jobs 13 are over 1.3 times faster, 3 slower and 4 newly `broken`. Neither is kept.

The fix uses the order of arrival instead of penalties. If most later packets of the connection have passed a stripe and the peer still answers, the estimate ignores the measured round trip. The late arrival of such a stripe gives no sample either.

| Rule | `broken` seeds of 14 |
| --- | ---: |
| The estimate alone | 4 |
| No sample alone | 12 |
| A delay penalty for such an arrival, with the estimate | 4 |
| Both (kept) | 0 |

Requiring a reply to the stripe's own query, instead of any recent answer, left 12 of 42 seeds `broken`, against none.
Of 400 new random incasts beside a slow plane or link, 48 are over 1.3 times faster and none that much slower. P4 is `broken` in 49 instead of 86, two of them new.
The cost: one of 400 jobs with a flapping NIC has P4 `broken` in 25 of 42 seeds instead of 1.
A later check confirmed that: 17 of them are at 3.05 to 3.08 times the fair share and the worst at 10.1. In 0.2.0 all 42 are `broken`.
It is open: `KnownIssueFlappingNicTest.test_incast_into_a_flapping_nic_behind_deep_buffers_holds_p4`.

Test: `test_uneven_writes_beside_a_slow_plane_with_deep_buffers` in `scenarios/runs/incast_test.py`.
