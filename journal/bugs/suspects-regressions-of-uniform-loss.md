# Fixed: six regressions of dde5f11 in suspects.csv

An independent test of that commit found them.

| Symptom | Seeds of 20, before and after dde5f11 | Cause | Fix |
| --- | --- | --- | --- |
| A slow link is missed after an earlier fault | 2, 17 | `is_residual_queue` took too few sampled packets for a rise of 0, and a NIC for an earlier fault in every plane | It needs a measured step, and an earlier fault in one plane |
| A dead spine is missed with four-packet buffers and no trimming | 0, 18 | Nearly every route had a full queue somewhere, which explained over 100 consecutive losses | 16 consecutive losses are an outage if other planes reached four of their receivers |
| A dead NIC link is missed beside 5% loss in every plane | 1, 11 | The suspect was the link's peer, whose other direction delivered and so ended each run of losses | Runs count in each direction too |
| A 10 us outage of all planes names healthy leaves | 0, 19 | On unequal cables its edge took some members of each stripe in flight, all from one leaf | Losses of one round trip, amid lossless traffic, name nothing narrower than a plane |
| Many corrupting NICs name healthy planes | 0, 15 | With far fewer losses than NICs, no test refutes an even rate | `UniformityTest` needs two losses for each NIC, or enough pairs of losses that share one |
| A dead plane reads as `lossy` beside corruption in all planes | 0, 14 | Any suspect of the site became `lossy` | Not one with port signals, a delay, or a run of losses that the rate does not explain |

200 new seeds of each family. Each cell has the missed faults, then the runs with a wrong suspect.

| Family | 0.2.0 | Before dde5f11 | With it | Fixed |
| --- | ---: | ---: | ---: | ---: |
| One or two faults | 69, 12 | 55, 1 | 54, 2 | 54, 2 |
| Two faults in one plane | 135, 3 | 130, 2 | 132, 2 | 130, 2 |
| One fault beside unmarked overflows | 65, 29 | 59, 26 | 62, 5 | 59, 5 |
| Healthy, with unmarked overflows | 0, 38 | 0, 47 | 0, 11 | 0, 11 |
| An eighth to half of the NICs or their links are lossy | 5,195, 13 | 5,040, 26 | 5,060, 37 | 5,069, 28 |
| Loss in all planes | 1,184, 17 | 1,145, 27 | 455, 10 | 533, 9 |
| The same for 3 to 30 us | 1,184, 4 | 1,141, 27 | 692, 25 | 765, 25 |
| Most planes down for 1 to 30 us | 1,118, 10 | 470, 24 | 442, 24 | 461, 24 |

- **Cost.** Loss in all planes is missed again if the sample is sparse.
- **Failed.** Accepting a run of losses toward one receiver if it lasts a detection time found 4 more faults in 1,000 runs, but a healthy incast that starves senders got 27 wrong suspects instead of 7.
  Halving the odds against a plane as a candidate changed none of 1,747 runs' counts.
  Applying the rule for one round trip to corrupt packets too corrected 1 of 25 wrong runs, and was dropped.
- **Open.** In the two brief families and with many lossy NICs, more runs have a wrong suspect than in 0.2.0, which mostly named nothing. That predates dde5f11. `KnownIssueSuspectsTest` has a run with brief corruption and one with lossy senders.
- **Tests.** One for each row of the first table, in `BackgroundLossTest`, `SmallBufferFaultTest` and `FaultScopeTest`.
