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
| The fabric's rate grants | They need the port's rate, ECN marks and trims, and a host network has none. Not built |
| Equal windows for all | An efficient window is 512 KB, and 512 of those are eight times the socket buffers. This is the row "Both" |
| A sender sleeps between bursts, as in Swift | Needs no new message, but the receiver idles while the last senders sleep. Not built |

## Still weak

One thread receives, and copies each byte twice, so TCP totals up to three times as much with 8 senders. The first contact of hundreds of senders costs
the receiver two wake-ups for each. 512 senders keep 82% of one sender's total on an idle machine (63% in the worst step), 68% at a load of 20 to 80, and 47% at 80 to 95.
4,000 senders keep 26%, or 9% under load: their first flights alone are twice the socket buffers. A write above 32 KB waits for a turn behind all bulk senders of its priority.
