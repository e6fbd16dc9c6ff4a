# Partly fixed: overflows without marks name healthy components

- **Found by** surveys of healthy runs without trimming.
- **Cause.** The log explains a loss by the marks around it. A switch marks by the queue behind a departing packet, so a buffer of a few packets, or one with late thresholds, overflows with few marks or none.
- **Fix.** Where a full queue marks less than 70%, `remove_unmarked_overflows` replays each port's queue from the logged send times. It removes a suspect whose losses met a full queue, or are no more than those of unsuspected components of its kind.
  Separately, late packets name nothing if the sampled arrivals, which allow for cable lengths, show no delay.

| New seeds | Runs with a wrong suspect | Missed faults |
| --- | ---: | ---: |
| 400 healthy: buffers from 8 KiB, late marks, up to 8:1, baseline policies | 25 to 8 | |
| 400 healthy: 16 to 64 KiB, no trimming | 6 to 5 | |
| 200 of the first kind, with one fault | 21 to 12 | 39 to 41 |
| 400 of the second kind, with one fault | 5 to 6 | 58 to 60 |
| 200 without trimming, with several faults or a paused host | 35 to 20 | 234 to 217 |

- **Failed.** Marking overloaded losses as explained in the log itself disabled `is_random_loss`: 258 wrong suspects in 400 healthy runs, against 188. With suspects as peers, faults in several planes excused each other: 518 misses against 383.
  Replaying the queues only forward left 15 of 400 runs wrong, against 8 with both orders.
- **Tests.** `UntrimmedCongestionTest`. `KnownIssueSuspectsTest` has a healthy run that still names links.
