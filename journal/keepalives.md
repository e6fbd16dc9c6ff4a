# Liveness apart from probing

## Problem

Three pairs of rules conflicted, and writes timed out beside a working path.

- A silent connection sends 128 probes a timeout. With many senders those fill a degraded link, and cause the silence that they measure.
- A flapping link needs more probes and a slow one fewer. The sender told them apart by its latest reply, and both prevent replies.
- Failure waited for eight loss timeouts, whatever had made those long.

A trace of 256 senders into 100 Mbit/s showed why backoff had removed no timeout. Each sender has sent four queries and two probes in the control class within 90 us,
before any answer can come. That is 8 ms of the link, and the timeout was 2.

## Options

| Option | Result |
| --- | --- |
| Extend the deadline by the sender's measured queueing delay | Not built. Senders that back off by delay settle on a standing queue in the control class, which starves the data, and a crash would be noticed many timeouts late |
| Keepalives whenever a write is incomplete | Not built. A sender that cannot transmit would outlive its timeout beside any busy receiver |
| The probes' one-way delay as the receiver's evidence | Not built. It needs synchronized clocks or two probes of one sender, and the queries come first |
| **The dispersion of arrivals as its evidence** | Kept. It needs 16 packets, gives the link's rate, and no delay, loss or flap imitates it |

## Steps

Runs with a failed write among 80 slow receivers, for which one header of each sender takes 0.2 to 0.7 timeouts of 2 ms. Half also have an outage of 0.6 ms. These seeds were used for the design.

| Step | Runs |
| --- | ---: |
| Before | 67 |
| Keepalives, leases and the token bucket | 17 |
| Behind slow ports, replies wait for their peer's turn | 13 |
| A new peer's turn comes first | 12 |

- One reply for each peer in a round time. Before, replies to stale probes kept a slow NIC's own data off its ports, and one job took 4.6 times as long; now 1.2.
- Retransmissions by timer wait under a lease, and trimmed headers count as arrivals. Without that, 111 of 128 writes of 10 kB into 100 Mbit/s failed; a wait of one interval for all packets left 109, and one for each packet none.
- Wrong guess: a train needs no end. The first probes of the next step, 290 ms later, continued it, and a dead plane then cost ten times as much.
- Dropping a query that follows another within a microsecond gave 11 for 13, and 0.87 of the time. It changes every short write beside a fault, and was not kept.

## What the separation allowed

| Change | By itself |
| --- | --- |
| A peer that returns and is silent again gets probes without backoff | A ring through a NIC that is up for 3 us in 30: the median of 12 seeds falls from 1,108 to 179 us. 100 random flaps take 0.93 of the time |
| Held replies with up to 512 silent peers, not 16 | Flaps with a failed write: 13 of 100 to 7 |
| ACKs on all planes while duplicates arrive, after a probe has asked for copies | 8 MB under 95% loss: from 26 to 37 ms, to 6 to 12. Copying only the ACKs of duplicates gave 7 to 17 |
| Three loss timeouts without an arrival fail a write; eight remain while duplicates arrive | The hopeless write fails within 40 ms, not ten round trips of 8. Two to four alone failed a write behind 50 ms of its own duplicates |

Failed: making such a flapping connection silent at once. Its data then always follows a reply and misses the up time, and an incast took twice as long.
Marking it as flapping altogether took up to 14 times as long behind deep buffers, probably since each data probe waits for four query timeouts.
Held replies for any number of silent peers broke the fuzzer's packet limit with a timeout of 320 round trips: 8.2 million control packets for 4.8, for 4% more completed writes.

## Deleted and kept

The suspension of probes after each answer, and `has_queue` with its two uses, changed no count in 280 slow jobs and are deleted.
Keepalives need six sources, so two older rules stay for rings: without urgent probes 5 of 120 such jobs fail instead of 3, and without the backoff by queueing delay they send 14% more control packets.

## Results

Seeds from 1001, which were not used for the design. Times are geometric means over the runs without an error.

| Jobs | Runs | With a failed write, before | After | Time | At worst |
| --- | ---: | ---: | ---: | ---: | ---: |
| Slow receivers, as above | 40 | 31 | 5 | 0.98 | 1.04 |
| A slow NIC with 7 to 127 peers, timeouts of 2 to 20 ms | 80 | 8 | 3 | 0.95 | 1.18 |
| A slow NIC with up to 5 peers | 80 | 1 | 0 | 1.01 | 1.41 |
| A NIC that is up for 2 to 30 us in 20 to 1,000 | 150 | 13 | 7 | 0.97 | 8.5 |
| A NIC that drops 50 to 97% | 150 | 1 | 0 | 0.84 | 3.4 |

The last two rows include the first design of the [route checks](route-checks.md), which was replaced later. Their single runs depend on which probe gets through.
With that design, 9 slow receivers fail instead of 5, four of them without an outage, and the jobs with up to 5 peers take 1.08 of the time, at worst 3.6.
A check's probe is one more header of each sender, opens no connection, and its reply is no answer. Keeping those replies out of the keepalives' turns gave 8, and is not in the code.
The main job with 128 hosts keeps its digest, and the twelve short steps their times. A NIC that has received a probe, a query or a trimmed header holds 56 more bytes a plane.

A congested receiver that crashes fails its writes after up to 2.5 timeouts instead of one. A sender that cannot transmit to such a receiver fails up to 24 timeouts later.

## What stands in the way

- **A sender that the receiver has never heard of.** If an outage loses its first queries, its next packet is behind up to five of every other sender. All five remaining slow receivers have an outage. Only fewer requests in the first round trips would change that.
- **Up times below a round trip and below 1% of the period.** All seven remaining flaps are of that kind. A dead peer gets the same 128 probes a timeout, and those can all miss.
- **An incast through a flap behind deep buffers** still misses P4 in 4 of 12 seeds (5 before), at up to 2.2 ms (3.3 before). Its stripes wait for four query timeouts before the connection probes.
- **A receiver at 1 Gbit/s for 1 ms** takes 240 packets in that time, so some of 512 senders stall for over 1 ms with any transport. The last one needs 2 ms, since its backlog is too short for keepalives and its probes back off.
