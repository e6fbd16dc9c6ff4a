# A healthy incast behind deep buffers stalls a connection (partly fixed)

Found twice by independent tests of the transport: a stall of 1.3 ms with 25 Gbit/s links and 8 MiB buffers, and one of 2.6 ms without trimming. The limit is 1 ms, or 40 packets at an equal share.

A deep buffer holds the first bursts of all 512 senders. A connection whose packets got ahead of them, as those of the receiver's own leaf do, then waits for that whole queue.

| Cause of a longer queue | Fix | `broken` without that fix alone |
| --- | --- | --- |
| Early retransmissions replaced each stripe before its ACK came, and the ACK of an unrecorded stripe did not set the grant. Senders kept the line rate for 4 ms, and sent each packet about 9 times | Such an ACK lowers the grant | 2 instead of 2 of 64; the worst step takes 1.3 times as long |
| The first ACK waited in the queue, so the burst lasted until a query's reply, 5 round trips later | Undone, see below: with D above 32 R it ended after two round trips | 5 instead of 2 of 64 |
| The last senders of a step kept high grants and the first ones low grants, which then waited behind the others' bursts | With D above 32 R a connection resumes at its lowest grant | 3 instead of 2 of 64 |
| Every queued stripe was queried four times. Queries have priority, and on two planes they kept all data out for milliseconds | A young stripe's queries are limited | 8 instead of 6 of 130 |

The runs are incasts of 4 to 512 KiB on 2 to 8 planes of 25 to 400 Gbit/s, with buffers of 1 to 64 MiB. Before these fixes, 5 of the 64 were `broken`, with stalls of up to 14 ms. Of 46 new seeds, none is `broken` instead of 2, and steps take 0.97 of their time, at worst 1.03.
In 150 small collectives with buffers of up to 8 MiB, steps take 0.1% longer, at worst 3%.

## What failed

- I first suspected the sum of the delays for marks; a bound on it changed nothing.
- An expiry of idle grants also ended the stall of the second step, but made that step as slow as the first, up to 1.23 times its earlier time.
- Omitting every query about a stripe that the grant explains doubled the time of an incast into a degraded receiver: the replies were its senders' only source of grants. A query is now omitted only within R of an answer.
- A burst of 1.2 round trips fixed no further run.

- The bound on the first burst made a lone write of 2 MB time out behind 8 MiB buffers, if its receiver was degraded to 10 or 20 Mbit/s: in 11 of 12 runs instead of none, with the default timeout.
  An independent test of the change found that; the mechanism was not traced. A failed write is worse than a stall, so the bound is undone. The results above include it.

## Open

Without that bound, 5 of the 64 runs are `broken`. With it, 6 of 130 further runs were `broken`, all with 8 or 64 MiB, and with stalls of up to 3.3 ms; another has 5.2 ms. One round trip at the line rate is already over 40 packets on most of those fabrics,
so only a start below the line rate would bound the queue, and that would delay every lone write.

Tests: `SlowDeepBufferIncastTest` in `scenarios/runs/incast_test.py`. `DegradedReceiverTest.test_lone_write_behind_deep_buffers_succeeds`. Expected failures: both `SlowKnownIssueIncastTest.test_first_burst_*`.
