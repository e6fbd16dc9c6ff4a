# P3 on the default fabric

## Problem

All-to-alls and rings of 1 to 64 MB missed P3 on the default fabric. `bench/transport/survey_default_failover.py` draws such jobs with one failure, and counts every exceeded limit, also one that a control run would share.

## Result

Runs that miss, on seeds that chose nothing. No write failed. A small job has 32 to 64 NICs, and a large one 128 to 256.

| Traffic | Runs | Before | After | Mean slowdown |
| --- | ---: | ---: | ---: | --- |
| Rings of one or several rounds, and skewed all-to-alls | 189 | 0 | 0 | Unchanged |
| Equal all-to-alls | 63 | 2 | 2 | 1.0116 to 1.0119 |
| ... beside a ring ([fix](bugs/ring-lags-beside-all-to-all.md)) | 63 | 10 | 5 | 1.0117 to 1.0119 |
| Equal pairwise exchanges ([fix](pairwise-schedule.md)) | 63 | 13 | 1 | 1.051 to 1.044 |
| Uneven all-to-alls | 63 | 7 | 7 | 1.0116 to 1.0117 |
| Windows of 1 to 8, half of them with uneven sizes | 63 | 20 | 20 | 1.113 to 1.118 |
| All small jobs (seeds 9000 to 9503) | 504 | 52 | 35 | 1.0291 to 1.0288 |
| Large equal all-to-alls ([fix](bugs/late-senders-end-in-bursts.md)); one of these runs prompted a change | 20 | 2 | 0 | 1.0101 to 1.0102 |
| Large uneven all-to-alls | 20 | 12 | 12 | 1.0117 to 1.0126 |

With short last turns in short rounds too, the 504 had 32 misses, but a small job beside a dead leaf took 1.2% longer. With those and with short turns at a NIC that is late alone, seeds 5000 to 5503 went from 60 misses to 24, and 160 small jobs on typical hardware from 50 to 44. The main job with 512 hosts takes 6,321 us instead of 6,322.

In 156 other pairwise exchanges, beside loss, flaps or slow links, with pods or with entropy labels, each class takes 0.97 to 1.01 of its earlier time, and single runs 0.83 to 1.15.

At 43bbbebb, seeds 20000 to 20503 have 21 misses and no failed write: 12 with a window, 5 with uneven sizes, 2 pairwise and 2 beside a ring. 463 are `held`.
No change since the 35 aimed at these jobs, so the difference is probably that of the seeds. Both counts are the program's own `limit_exceeded`.

## What stands in the way

| Case | Cause |
| --- | --- |
| Sizes that differ 8 to 64 times | The short writes' minimum share leaves a long one less than its share of the backlog, which the pace test owes to its receiver |
| A window with uneven sizes | In order, a receiver waits for the longer write of its next sender, and members have no common position. Without the order, they converge on a few receivers |
| Large uneven all-to-alls | Hundreds of periodic senders with unrelated phases vary by more than a receiver's queue holds |
| The last rounds into a receiver with a dead link: 6 of 18 large equal all-to-alls, as before | It dips for some microseconds after its senders' other writes end. Their credit for a whole turn is the likely cause |
| 511 peers of 1 MiB and a ring, beside a dead leaf of 32 | The pace rose from 0.67 to 0.90, but the recovery test still fails. A window then has 22 packets from 32 senders, and four fewer fail it. A dead plane or link holds |
| Rings of several rounds on typical hardware: 9 of 20 | In one traced run, the first packet arrives 8 us after the post, when the pace test begins to owe, and the full rate 6 us later. That fits the spread of the hardware's delays, which no schedule changes |

## What failed

| Tried | Result |
| --- | --- |
| Turns that shorten with the receiver's sender count, also with a hint or a long round | Connections change at different times, and the pace beside a dead leaf fell from 0.76 to 0.85 to 0.55 to 0.78 |
| Short turns from the failure on, at each NIC that lacks a port | Four packets gain nothing, two give a pace of 0.86 to 0.95 and one 0.88 to 0.99, but cost 0.6% and 1.2% of the step |
| Short last turns only towards the peers that have the port | The other connections gain half a stripe each at the change, and healthy receivers dip to 79% then: 5 misses of 12, against 6 without short turns and 0 if all change together |
| Turns of four or two packets in large all-to-alls without a hint | 11 misses of 20 fell to 5 and 9. The dips move to the last 100 us. Each port's arrivals become random, so the trims rise, and the time from 1.019 to 1.023 and 1.028 |
| Short last turns also at a NIC with a long round that is late alone | 9 misses of 18 beside a dead link instead of 6, and 0.25% of the step |
| No minimum share at the sender for writes above 800 kB | Uneven all-to-alls miss in 2 of 80 instead of 8, but only 54 are `held` instead of 65, and a 1 MB write would wait for any long one |
| Shorter turns in small uneven all-to-alls; weights that catch up without a hint | 6 and 8 of those 80 |
| A ring's turn towards a peer with seven ports counts as 7/8 | 7 misses of 120, as without it |
| A weight that gives a lagging connection exactly its share of the backlog | 4 misses of 160, as without it |
