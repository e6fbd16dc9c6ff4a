# Route checks: probes beside a short write

The [second design](#second-design-the-receiver-matches-the-probes) is in the code. In the first, which commit d3343901 has, the receiver answered every probe and the sender timed the replies.

## Problem

`survey_incast.py` draws 512-to-1 incasts beside other traffic. Every miss of P4 in its first 200 seeds had short writes beside a dead port of the receiver: 16 runs.
An eighth of the senders put their only packet on the dead plane, and the limit is about three round trips. The loss timers allow for a full queue, so the first retransmission left after 2.0 to 2.3 round trips
from an idle NIC, and after 5 from a busy one or beside a trimmed sibling. It could then wait in the long writes' queue, or take the dead plane again. The second step was no better: one packet teaches a sender nothing.

## First design: options

| Option | Result |
| --- | --- |
| An earlier timer | Not built. No fixed age separates a lost packet from one in the queue of an incast without jitter, and a new connection has no round-trip sample |
| A copy of each short write on a second plane | Not built. It doubles an incast of 4 KiB writes |
| **Probes on the write's routes, and on one other** | They pass the data queues, and the other plane's reply is the clock |

Misses in the hardest family (up to 40 kB, a dead port, other traffic), on the seeds that were used for tuning, each row with those above it:

| Step | Misses |
| --- | ---: |
| None | 37 of 100 |
| Probes; an expedited retransmission a quarter of a round trip after the other replies | 4 of 100 |
| Retransmissions prefer the planes that have answered; an ACK on two planes; the timers of an idle NIC | 6 of 200 |
| A second plane by a hash; a plane that has lost a packet is not preferred; an earlier, expedited deferred row | 3 of 200 |
| Half a round trip | 3 of 200 |

## First design: what failed

- **The next plane as the second one.** All retransmissions for one dead plane then took one port, and waited 17 us in its second class.
- **A quarter of a round trip.** With typical hardware, 14% of healthy lone packets were sent twice. With half, about 1% were, but tiny writes beside a busy fabric took 3.02 times their fair share.
  A margin between the two, by the reply's excess over the configured round trip, took 200 unseen seeds from 12 misses to 5. An independent test then counted 2.6%.
- **Preferring the answered planes without end.** If all routes of that plane were retired, the path policy waited for another, and the NIC never sent again. The oracle's congested scenario found it.
- **Leaving the retransmission to the grant, if the write had unsent packets.** No query renewed a very low grant any more, and two writes of one run stalled for 1 ms.
- **Answering behind a slow port.** A receiver that transmits at 100 Mbit/s sent four headers a write, and its incast took 1,080 us for 710. Without the replies and the second ACK it takes 800.
- **Expediting every short retransmission without trimming.** The second class has no ECN marks, so its drops looked like a fault's: suspects.csv named six components in a healthy incast.
- **Expediting every checked retransmission without trimming.** Pure incasts took 1.07 times as long, at worst 1.6: the second class holds less than the data class, which stayed empty. With half of them, and no preferred plane, 0.995.
  With none, first writes before large ones stay at 4.2 times their fair share.

## First design: result

`survey_incast.py FAMILY --first-seed 9001`, seeds that chose nothing. No write failed after the change.

| Family | Runs | Misses before | After | Mean ratio before | After |
| --- | ---: | ---: | ---: | ---: | ---: |
| `mixed` | 200 | 21 | 3 | 1.62 | 1.47 |
| ... without a fault | 100 | 2 | 0 | 1.36 | 1.33 |
| `short` | 100 | 38 | 4 | 2.87 | 2.00 |
| `pods` | 60 | 24 | 1 | | 1.77 |
| `no-trimming` | 60 | 5 | 2 | 1.62 | 1.52 |

The three misses of `mixed` have 5.76, 3.06 and 3.001. The first is a port that fails between a trim and its retransmission; the other two were not traced.

A checked write costs two to eight probes, their replies and a second ACK. Healthy 512-to-1 incasts of 64 B and 1 kB take 1 us longer (9 and 14 us), and those of 4 to 120 kB up to 5% over four steps, on one seed each.

## Why it was removed

Independent tests found three regressions on fabrics that the surveys did not draw:

- Two probes, two replies and a second ACK outweigh a tiny write. A healthy 512-to-1 incast of 8 B on two planes of 10 Gbit/s took 83 us for 23, which breaks P4.
- A plane with 1 us longer links read as dead in every step, and 12.5% of a permutation was sent twice. So were 2.6% of 4 KiB writes on typical hardware.
- [Slow receivers](keepalives.md) had more timeouts.

## Second design: the receiver matches the probes

A sender sees one sample, with the skew of both directions. The receiver sees one direction, and the probes of all senders. So it reports a plane only if that port is silent for two checks, and remembers a port whose probes were late.
A healthy check then has no reply, and a permutation no report. A write whose probes are not cheap has no check. The first two regressions are gone.

Misses in `short`, seeds 1 to 100, which chose these rules; 42 without checks:

| Variant | Misses | Elsewhere |
| --- | ---: | --- |
| The first design's other rules, and a wait of half a round trip | 5 | Healthy incasts of 4 KiB take up to 1.2 times as long on small fabrics, and 1.3 times with 4,096 senders |
| Without the second ACK | 7 | No faster. The ACK stays |
| Without the timers of an idle NIC | 5 | They are deleted |
| Expediting no loss of a timer | 5, the worst at 10.4 | Removes most of that cost. Now only after an ACK has shown long writes |
| The same, and no deferred row | 7 | Removes most of the rest. Now only rows of up to an eighth of the MTU |
| A wait of 3/8 of a round trip | 3 | Kept |
| All that, and retransmissions on all other planes, expedited only if lone or beside long writes | 4 | Kept. On the probed planes and always expedited, 8 KiB on two planes had a p99 of 97 us, for 69 without checks; now 57 |

Not built: a copy of a header-sized write, which would do nothing for larger ones; and dropping the probe on the data's own plane, which needs work for each data packet at the receiver.

Wrong guess: probes are harmless wherever their wire time is small. With a buffer of eight packets, the p99 of a healthy 8 KiB incast rose from three round trips to four, also with the other rules off.
Probably they shift each port's trimmed headers, so that the retransmission slots no longer alternate between the planes. Such buffers have early timers anyway, so writes of several packets have no check there.

## Result

Seeds from 20001, which chose nothing: f9ba7053, without checks, against 43bbbebb. `survey_incast.py` judges from writes.csv. No write failed.

| Family | Runs | Misses before | After | Mean ratio before | After | Worst before | After |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `mixed` | 200 | 14 | 2 | 1.57 | 1.46 | 6.5 | 3.6 |
| `short` | 100 | 46 | 7 | 3.00 | 2.25 | 6.9 | 4.9 |
| `pods` | 60 | 20 | 3 | 2.23 | 1.97 | 4.0 | 3.8 |
| `no-trimming` | 60 | 8 | 4 | 1.84 | 1.68 | 6.9 | 6.8 |

Each of those misses was one before too. On seeds 1 to 200, `mixed` went from 18 to 3.

The [keepalives' surveys](keepalives.md#results) between the same commits and on the same new seeds. Times are geometric means over the runs without an error.

| Jobs | Runs | With a failed write, before | After | Time | At worst |
| --- | ---: | ---: | ---: | ---: | ---: |
| Slow receivers | 40 | 9 | 8 | 1.03 | 1.24 |
| A slow NIC with 7 to 127 peers | 80 | 2 | 1 | 0.99 | 1.41 |
| A slow NIC with up to 5 peers | 80 | 1 | 1 | 1.02 | 1.63 |
| A flapping NIC | 150 | 7 | 8 | 1.03 | 4.1 |
| A NIC that drops 50 to 97% | 150 | 1 | 1 | 0.99 | 2.6 |

## Costs

The slowest write of a 512-to-1 incast in us, on one seed:

| Case | Without checks | With |
| --- | ---: | ---: |
| Default fabric: 8 B, 1 kB, 4 KiB, 12 kB | 8, 13, 32, 82 | 9, 14, 32, 81 |
| Two planes: 256 B (no check), 1 kB, 4 KiB | 14, 36, 98 | 14, 40, 102 |
| 4,096 senders: 256 B, 1 kB, 4 KiB | 48, 111, 249 | 63, 119, 254 |
| 800 Gbit/s, 3 us links and a buffer of eight packets, 4 KiB (p99) | 50 | 73 |
| Two planes, one dead, 2 kB (p99; the limit is 280) | 105 | 153 |
| The receiver degraded to 5 Gbit/s: 16 B, 2 kB | 16, 700 | 176, 726 |

In the last row the probes delay the data beyond the senders' first timers, whose queries then fill the slow links. Without checks that begins at a larger size: 144 B take 151 us. No sender can know that rate before its first write.

An independent test drew 760 healthy short incasts beside long writes. P4 held in all, but the p99 rose by 3% in the geometric mean, by over 20% in 44, and at worst by 49%.
That was not traced. The likely cause is that a trimmed packet's retransmission prefers its own plane, whose queue is full.

## What is left open

- A port that fails after the probes have passed. A write that is trimmed first, and whose retransmission meets that failure, needs two round trips and a loss timer.
- Beside long writes, the expedited retransmissions of a dense incast can fill the second class.
- A dead spine or fabric link gets no report while other senders' probes reach that port.
