# Judging failover and incast

The online design of this entry has been [replaced](verdict-records.md).

## Problem

The verdict on P3 used the recovery time alone. It said `broken` for `uneven-failover`, whose healthy fabric has the same dips, `held` for
`deep-buffers`, where nothing is placed for 400 us, and `not_tested` for every flap. The verdict on P4 divided by the bound of the receiver's
ports over the whole step, so a one-byte ring after 100 ms turned 3.45x into 0.09x. The cases are in `bench/transport/cases`.

The pace test and the verdict table of [docs/verdicts.md](../docs/verdicts.md) were given. This entry is about computing them online.
With the transport of commit 953e266 the cases give `held`, `broken` (0%), `broken` (61%) and, for P4, `broken` at 3.44x.

## Options

Rejected options were estimated for 131,072 NICs, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where H meets the receivers | 16 bytes in each round's status and command; windows are judged as they close | Each NIC's series until the step's end: 3.4 GB |
| How a receiver learns of a post | From the plan, if the post is on time and precedes the first window. Otherwise a 48-byte notice | A notice for every write: 3.2 GB within five rounds. With `post_interval` that is still the total, but over 77 rounds |
| A sender's backlog | Unsent bytes, plus those sent in the last window | Acknowledged bytes: a hook in the transport and a window of lag. Counting ACK masks: drifts with each lost ACK |
| The backlog that lost a plane | Summed at the receivers' leaves, where it is exact | At the senders: state for every connection, always on, since a fault can be injected |
| E | Four classes of sender with exact backlogs; exact with one fault | A scan of each receiver's writes whenever B changes by an eighth: about 3% more time |

A leaf may or may not run a window in which it has no event: that depends on restores and injections. So a leaf's sample changes only with
its own posts, transmissions and placements, a notice belongs to the window after its post, and idle leaves get every sample.

## Checks

**Against the outside judge.** Its first version assumed that a write keeps a constant share of its receiver. Scores then differed by up to 0.28
on 40 seeds, because the maximum over noisy sender backlogs inflates H. Scaling the estimates to each receiver's known total, together with
capping a drain time by when that resource really finished, gave 0.08. With 48 short writes a connection, where the files are nearly exact, it is 0.02.
On 200 new seeds (`survey_recovery.py --first-seed 600001`, commit f28d336) the median is 0.002 and the maximum 0.08:

| Judge | held | inconclusive | broken |
| --- | ---: | ---: | ---: |
| spray | 143 | 35 | 22 |
| Outside | 144 | 34 | 22 |
| Outside, with 20 ns of delay in place of the failure | 155 | 36 | 9 |

Eight of those nine false alarms are at 2:1.

**Planted defects.** A throwaway patch made NICs discard arriving data, in 50 scenarios of that generator with one `down` fault.

| Defect | `broken` by spray | By the outside judge | Recovery time above 200 us |
| --- | ---: | ---: | ---: |
| None | 6 | 7 | 20 |
| Losses continue for 300 us, as with a late retirement | 48 | 48 | 50 |
| One receiver's last 80 kB stall for 400 us | 43 | 43 | 20 |
| One receiver loses much of its data from 200 to 500 us | 48 | 48 | 39 |

A wrong guess: `oblivious` with a link signal that is 500 us late is no late retirement. The surviving port stays full, and it rightly holds.

**"A control that has ended passes."** This could blame a failure for a dip that every run has at its end. In 100 runs the failure came 200 us
before the control's end. 25 had a pace window, and none failed: no false alarm, but no run exercised the rule's failing side. `deep-buffers` does, and needs it.

**"Each failure is judged until the next fault."** In 100 runs a failure at 380 us followed another fault at 60 us.

| Earlier fault | Runs | `broken`, although the later failure alone is `held` |
| --- | ---: | ---: |
| `down` or `flap`, which is judged too | 46 | 5 |
| Lossy, slow or delayed | 54 | 6 |

The six are misattributed: the control removes the earlier fault too. A control for each failure would settle that, at one more run each.
The rule also leaves a failure without a pace window if another fault follows within 220 us. Both are documented limits. One thing was
added: a later outage of an earlier flap gets its 200 us in any period.

## Acknowledged bytes

Taking sent bytes as placed half a round trip later was wrong: queues, NIC latency and losses made H too small, and scores at a step's end too low (seed 358 of the survey: 0.70, now 0.88).
The transport now counts its unacknowledged packets. The shift by half a round trip looks ahead, so the last window's ACKs stand for the next one's.

| Check | Result |
| --- | --- |
| Seeds 1 to 150: held, inconclusive, broken | 117, 16, 17 before, and 126, 10, 14 after. The outside judge, which estimates each write's progress, has 118, 17, 15 |
| A throwaway patch with each sender's exact unplaced bytes, 100 runs | Scores differ by 0.001 in the median. Six are 0.05 to 0.11 too high, and none over 0.03 too low. 15 fail, against 16 |
| The three planted defects, written again, in 50 runs each | 50, 42 and 44 are `broken`; 3 without a defect |

The evidence of a verdict now says how many other faults had started. A control for each failure would settle the attribution, but `--control` is specified as the scenario without its faults.

## Cost

The main job at 1,024 hosts on 32 cores, five alternating runs: 36.0 s (34.9 to 37.7) without the judge and 37.8 s (37.3 to 38.3) with it,
so 5.0% more wall time and 3.4% more CPU time, with the same peak memory. The failed leaf then did four hash lookups for each packet. It now does
them once a stripe, and each placement has two fewer stores; neither gain was measured by itself.

## Incast

Bounding only the block's own writes would cure the masked case, but would call an incast broken whenever other traffic rightly shares its
receiver, and a large `jitter` would still mask. Processor sharing over the real post times covers all three. It first ignored
priority, and gave 4.86x for an incast that rightly yielded. A write's `max_gap` cannot give the
stall, since another write of the connection may be placing, so the receiver of an incast tracks each connection.

## Lasting dips of the recovery survey in 0.3.0

With `link_delay` raised by 1, 2, 3 and 4 ns, 7 of the 17 that `summary.json` called broken stay so every time, so they are no chance dips. All seven are all-to-alls
beside a failed leaf switch or NIC link, and six dip in the step's last 150 us.
