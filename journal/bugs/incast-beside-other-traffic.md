# An incast beside a high-priority or a long write

Both were found by an independent test of the transport, with default settings and no fault.

## Senders slept after a high-priority write

A write of 30 us cut every normal grant to 1/16. A grant came only in an ACK, so senders with nothing in flight waited up to 1.3 ms while the receiver was idle, and steps took 3.6 times the ideal.
The receiver now lists the senders whose grant it reduced, and sends each one ACK when the last sender of high priority leaves. That is at most one extra ACK for each ordinary one. Steps take 1.05 to 1.12 times the ideal.

A bound on the wait would take the high priority's 15/16 in a large incast. A cut in proportion to its backlog fails because a new sender advertises 1/64 of that.

Test: `MixedIncastTest.SendersResumeWhenAWriteOfHighPriorityEnds`.

## One long write kept the queue full (partly fixed)

512 writes of 20 kB within 300 us, beside one of 64 MB, had a p99 of 8 to 12 times the fair share. Short writes release their share with their first stripe, so the long one kept the line rate, and the
controller took an excess load for a first burst that must not lower the multiple.

| Change | p99 over the fair share, in 5 or 6 seeds |
| --- | ---: |
| None | 8.1 to 12.1 |
| The load of senders without a share lowers the multiple | 2.9 to 4.2 |
| And a trim restores a released share (kept) | 2.5 to 3.2 |
| And a sender's first stripe counts as such load (not kept: it slowed a plain incast) | 2.8 to 3.6 |
| And headroom of half that load (not kept) | 2.0 to 3.4 |

Both kept changes act only while fewer senders hold shares than a round trip has stripes. Without that limit, a plain incast of 64 KiB took 376 us instead of 365.
Other sizes went from between 3.4 and 13.4 to between 2.4 and 3.6. The headroom cost 2% of the step and would act on every all-to-all of short writes. A lower mark target changed little.
What remains is the standing queue, which doubles a short write's round trip, and one trim.

A second attempt counted `broken` runs among random mixes of 512 short and 1 to 8 long writes, and among seeds of 4 kB writes beside eight long ones. There the late writes were those of the first microseconds:
the long writes' first burst trimmed both a packet and its immediate repeat, and the grants then kept the queue full.

| Change | Of 100 mixes | Of 40 seeds |
| --- | ---: | ---: |
| None | 15 | 33 |
| Headroom of half the short writes' mean load, at most 8% (kept) | 5 | 30 |
| And a cut of the multiple by up to 30% or 50% on drops (not kept) | 7, 14 | 25, 23 |
| Headroom, and a pause of R / 2 for a sender far above its grant (kept) | 3 | 8 |
| The same with a pause of R (not kept) | 8 | 33 |
| With R / 2, and a repeat no sooner than 0.3 R (kept) | 5 | 3 |

The constants were chosen on those seeds. The final code counts only whole short writes for the headroom, so that the ends of an all-to-all's writes cause none.
On new seeds it gains much less: 20 instead of 35 of 200 mixes, of which 11 held before, and 15 instead of 36 of 40. Such steps take 0.9% longer, at worst 4%.

Tests: `MixedIncastTest.LongWriteLeavesRoomForShortOnes` and `ShortWritesBesideALongOneFinishInTime`. Expected failure: `test_lone_packets_beside_eight_long_writes` in `scenarios/runs/incast_test.py`.

## Tiny first writes waited behind the next write's burst (partly fixed)

A connection sent a BDP of its second write before any grant, and 512 such bursts are 74 us of trimmed headers. A write whose burst is over 16 times the unacknowledged packets now waits for the first ACK, which costs it one round trip.
Of 40 random pairs of sizes, 18 were `broken`, and then 8. Ending the wait at a NACK was wrong: the large write began at an early, high grant, and its debt delayed the repeat by 100 us. Waiting for an untrimmed stripe left 5,
with ratios of up to 4.2. Four of them have no trimming. A ratio of 4 instead of 16 also left 5.

Tests: `MixedIncastTest.TinyFirstWritesFinishInTimeBeforeLargeOnes` and `TrimmedFirstWritesFinishInTimeBeforeLargeOnes`. Expected failure: `KnownIssueIncastTest.SilentlyDroppedFirstWritesFinishInTimeBeforeLargeOnes`.
