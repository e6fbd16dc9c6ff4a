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

Tests: `MixedIncastTest.LongWriteLeavesRoomForShortOnes`, and the expected failure `KnownIssueIncastTest.ShortWritesBesideALongOneFinishInTime`.
