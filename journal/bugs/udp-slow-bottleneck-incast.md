# Control packets filled a slow UDP port, and writes timed out

- **Found by** independent tests of the clients: `udp-slow-bottleneck-incast-collapse`, `udp-policer-mtu-probe-collapse` and `udp-slow-peer-beside-fast-peer`.
- **How it showed.** 64 senders wrote 16 KiB each through 10 Mbit/s with a queue of 256 KiB. 39 writes failed, and over 40 senders warned of an MTU black hole that did not exist.
- **Cause.** A full queue passes small packets and drops large ones, and no window limits control packets. A capture of 128 senders had six seconds with 1 kB of data. Queries and their replies took 60% of the link,
  since only data measured the round trip. MTU probes took 23%, because each loss started a series on all eight planes, and route searches 9%.
- **Fix.** The last four rows of the table. No datagram has changed.

| 128 senders, 256 writes | Failed writes |
| --- | --- |
| Before | 144 |
| Experiment: only a constant 200 ms before each query | 128 |
| Experiment: only no MTU probes | 0 |
| One series of MTU probes for each peer, on a plane that has lost data. A retest is one probe of each size | 128 to 168 in three runs |
| + no query before the latest probe's round trip, until data is acknowledged | 8 and 14 in two of 21 runs |
| + eight such round trips between two route searches | None in 42 runs |
| + four unpadded probes in a round | None in 42 runs |

- **Results.** The first script passes in 1.6 s with no warning. 48 senders behind a policer of 12 MB/s finish in 19 s with 65 MB of MTU probes, where they had sent about 3 GB and not finished in 45 s.
  A write over 2 Mbit/s beside a fast peer, which timed out, takes 16 to 20 s, as it does alone.
- **Wrong guess.** One series would find a black hole as fast as eight. The loss of its one unpadded probe stalled it, and with 20% loss and a timeout of 1 s writes failed that had not before. The last row repairs that:
  with 40% loss, 12 writes fail in eight runs, against 86 before all changes.
- **Cost.** After a black hole on one plane, the others carry fragments until their retest returns.
- **Still open.** 160 senders pass, but with 256 two thirds of the writes fail: `network.SlowKnownIssueUdpBottleneckTest`. A policer still causes the false warning, in 46 of 48 senders, and a full queue in a few.
- **Test.** `network.SlowUdpBottleneckTest`.

## Resolution

A capture of 384 senders showed a congestion collapse: under 2% of the port carried data. Nothing slowed down when a peer answered but no data passed, where TCP backs off exponentially.

| 384 senders, 768 writes of 8 KiB; one run each | Failures | Data, kB/s of 1,250 | The largest other share |
| --- | ---: | --- | --- |
| Before | 624 | 4 to 16 | Queries and their replies, 60% |
| Queries back off to half of the stall, up to 8 round trips of a probe | 534 | 16 to 62 | MTU probes and route searches, 55% |
| + neither of those before a stall of 32 such round trips, while the peer answers | 0 | 280 to 820 | ACKs, 23% |

Both are multiples of a measured round trip, so a fast path without a queue behaves as before. The wrong guess was that the backoff would suffice: the probes took what it freed.
The 128 senders now need 4.6 s in place of 8 to 9. The cost: on a long path an MTU black hole is found up to 32 round trips later, at most a timeout: 100 KB took 2.0 s over a round trip of 40 ms, 8.2 s over 200 ms and 10.0 s over 400 ms. Test: `network.SlowUdpCollapseTest`, which passed 7 of 7 runs.

**Still open.** 512 senders have 186 failures in 1,024 writes, and 768 over 1,100 in 1,536: `network.SlowKnownIssueUdpBottleneckTest`. At the longest backoff of 1 s, queries and replies again take 60% of the port.
A repeated query leaves on up to three planes and each has two replies, so one plane and one reply during the backoff is the next thing to try.

A policer has no queue, so its round trips are short and cause no backoff. 48 senders behind 12 MB/s move 24 MiB in 8 s, against 12 s before. Neither version moves 64 MiB in 70 s: 6 million packets of 147 bytes on average take the tokens.
That needs a backoff from the share of lost packets, which would pace a window below one packet.

## Admission by queries

The receiver paused only senders whose data arrived. Behind a full queue most senders' data never does, so each took its stall for a fault of the path, and sent MTU probes and route searches.
768 senders of 8 KiB, two steps whose data alone takes 11 s; one run each, at a load of 40 to 65. Each row adds to the one above.

| Change | Failures of 1,536 | Seconds | Senders' control packets |
| --- | ---: | ---: | ---: |
| Before | 1,120 | 19 | 139,000 |
| `LossBackoff` | 1,160 | 19 | 145,000 |
| One plane and one reply for a query or probe, as proposed above | 774 | 21 | 123,000 |
| A query that shows a loss is demand for the admission queue | 0 | 47 | 261,000 |
| (The same without the single reply: unfinished after 70 s) | | | |
| Each pause without an ACK quadruples the query interval; no idle admission after a loss | 0 | 31 | 44,000 |
| No route search after such a pause | 0 | 25 | 38,000 |

A pause restarts the sender's timeouts, and with them its backoff: that is why the first version without failures spent 80% of the port on queries. MTU probes still take about a fifth. They stay, since a black hole can hide beside an incast.

`LossBackoff` is for the policer: 48 senders move 64 MiB twice behind 12 MB/s in 15 s, against 40 s before, with 155,000 control packets in place of 2 million. Limits of 5 ms, 20 ms and 1 s were alike there.
Tests: `network.SlowUdpStarvationTest`, which was the known issue's, `LossBackoffTest` and `FlowControlTest.PausesSenders...`.
