# The UDP incast collapse

## Problem

`udp_incast` on loopback with 1,392-byte payloads: 1, 8, 64 and 512 senders totalled about 2,400, 380, 130 and 45 MB/s. With 8, almost nothing
was lost, and 40% of the receiver's profile was `sendmmsg`. A window of W packets is W / 8 on each plane, the ACK clock splits it further, and both
ends pay for each send. A slower receiver then shrinks the delay-based windows again.

All figures are MB/s of the first and the second step of single runs, on a machine with a load of 15 to 90. Differences under 25% mean little.

## Steps

| Change | 8 senders | 512 senders |
| --- | --- | --- |
| Before | 344, 422 | 49, 43 |
| Alone: a target delay that grows with the sender count | 349, 403 | |
| Alone: a full window reopens only for a burst | 1,020, 1,501 | |
| Both | 1,547, 1,547 | 27, 38 |
| + admit 8 senders at a time | 1,418, 1,398 | 398, 683 |
| The same, in the series of the next three rows | 794, 884 | 489, 344 |
| + only: a round's ACKs to a peer take one route | 992, 1,012 | 439, 792 |
| + only: read several messages from every plane, and sort them by sender | 1,804, 1,579 | 674, 1,752 |
| + both | 2,207, 2,310 | 916, 1,985 |

- **Reading planes up to one arrival time.** After a short message the next call asked for 32, got 32 offloaded ones, and that plane ran 5 ms ahead.
  Kernel timestamps with a budget of *calls* were worse (queries used the budget up); a budget of bytes works. Three alternating runs: 2 senders
  need 0.25 million ACKs in place of 1.05, and 64 senders reach 1,285-1,975 in place of 1,049-1,463.
- **Backoff.** 512 senders sent 105,000 to 142,000 queries and probes; with one query for a connection that hears nothing, 14,000; with 40 ms before a new endpoint's first, 8,000.
  The first version backed off with the stall, even while the peer answered. That timed out 20 of 10,000 simulated transfers with 160 ms round trips, 20% loss and
  outages, where 9f93114 had none. Backing off with the silence gives none.
- **Dropping old requests.** 4,000 senders on 4 shared cores still collapsed: 3.4 million control packets and 7,366 of 8,000 writes failed. Any fixed rate of
  queries for each sender overloads some receiver. Dropping those older than 20 ms gave 0.47 million and 668 failures, in a run in which
  the receiver hardly ran for the first 3.5 s. On all 32 cores no write fails.
- **Spinning** stops after two long waits, so that paused senders leave the cores alone. It was not measured by itself.
- A burst of half the target delay cost about 4% on links shaped to 250 Mbit/s; a quarter costs nothing measurable.

## Not chosen

| Design | Why not |
| --- | --- |
| The fabric's rate grants | They need the port's rate, ECN marks and trims, and a host network has none. [Measured later](#rate-grants) |
| Equal windows for all | An efficient window is 512 KB, and 512 of those are eight times the socket buffers. This is the row "Both" |
| A sender sleeps between bursts, as in Swift | Needs no new message, but the receiver idles while the last senders sleep. Not built |

## Timeouts with 4,000 senders

Dropped requests left a sender with no sign of a live receiver. The receiver now sends it a keepalive, and every notice restarts the timeouts. That ended the
failures, and exposed collapses. With [bursts](udp-bursts.md), which also made the alignment of planes unnecessary; 4 shared cores, MB/s of each step:

| Change | MB/s | Retransmissions | Senders' control packets |
| --- | --- | --- | --- |
| Before | 334, 282 | 134,000 | 309,000 |
| Bursts, early queries, keepalives (four runs) | 48 to 396 | 115,000 to 168,000 | 455,000 to 4,942,000 |
| + a first flight of 4 KB, a query interval from the pause, and doubling backoff (three runs) | 422 to 771 | 1,600 to 3,400 | 70,000 to 114,000 |

On 2 cores and with 1 GiB, the old code failed about 1,000 writes, and the last row did not finish in 150 s. Two wrong guesses were probes of retired planes and stripes of one packet. A round read up to
2,700 requests, but a batch answered 64 peers, so ACKs waited for seconds inside the endpoint, where no timestamp showed it. With all control packets sent before the next round, the steps take 4 to 7 s and no write fails.

A receiver on loopback pays for waking each sender that it acknowledges. On an idle machine, medians of five or six steps:

| Variant | 1 sender | 8 | 512 |
| --- | --- | --- | --- |
| Before the bursts | 2,554 | 2,197 | 1,830 |
| Rounds of 200 KB a plane | 3,564 | 2,555 | 2,505 |
| **500 KB** (kept) | 3,532 | 2,934 | 2,663 |
| 500 KB, and a target delay of 5 ms, which every short write would pay | 3,347 | 2,969 | 2,949 |
| 200 KB, and 3 admitted senders | 2,953 | 2,298 | 3,069 |

## Rate grants

Commit 8b4cc08 runs the fabric's `RateGranter` and `GrantPacer` on UDP, with a configured capacity, R = 1 ms and D = 4 ms. A packet's time in the socket stands in for ECN.
Single runs of 1 GiB on a busy machine, MB/s:

| Controller | 1 sender | 8 | 512 |
| --- | --- | --- | --- |
| **Window and admission** (kept) | 3,080, 3,412 | 2,899, 2,729 | 2,135, 2,802 |
| Windows that divide the receiver's buffers, no admission | 4,994, 3,450 | 2,571, 2,631 | 455, 463 |
| Grants of 40 Gbit/s and admission | 3,312, 3,998 | 1,426, 1,546; 22% retransmitted | 1,743, 1,524 |
| Grants of 20 Gbit/s and admission | 2,403, 2,397 | 1,606, 1,813 | 1,916, 1,756 |
| Grants of 40 Gbit/s alone | 4,165, 4,227 | 1,521, 1,509 | 98, and writes time out |
| Grants of 8 Gbit/s alone | | | Unfinished after 40 s |

A rate keeps sending while the receiver is descheduled, where a window stops, and a paced sender wakes for every few packets. Grants also miss a bottleneck without ECN: behind four links of 250 Mbit/s with
50 kB queues they retransmit 1.9 packets for each, or 0.42 if they are told the true rate, against the window's 0.07. The gains were not retuned.
A lossy plane is avoided under either controller, since that is the work of path health.

Of 19 tests for a missing topology, one is left, which maps a peer to its location. About half were removed or became parameters, and the others now test
`Profile::has_bounded_delay` or `has_control_priority`: those are renamed, not removed.

## Still weak

One thread receives, so TCP totals 1.7 times as much with 8 senders. The worst step of 512 senders kept 44% of one sender's median. With 4,000 senders on 2 cores, the scheduler gave the receiver
a few milliseconds in the first 4 s of a step, which is near the default timeout. 4,000 writes of 28 KB need no turn, and overflow the sockets: half of their packets are repeated.
A write above 32 KB waits for a turn behind all bulk senders of its priority.
