# Route checks: probes beside a short write (removed)

They took the misses of P4 in 200 mixed incasts from 21 to 3, but are not kept; commit d3343901 has them. Independent tests found three regressions on fabrics that the surveys did not draw:

- Two probes, two replies and a second ACK outweigh a tiny write. A healthy 512-to-1 incast of 8 B on two planes of 10 Gbit/s took 83 us for 23, which breaks P4.
- A plane with longer links reads as dead (see the end).
- [Slow receivers](keepalives.md) had more timeouts.

The surveys below were all on 100 Gbit/s links, where 512 senders' headers take a small part of a round trip. A next attempt must check a write only if that holds.

## Problem

`survey_incast.py` draws 512-to-1 incasts beside other traffic. Every miss of P4 in its first 200 seeds had short writes beside a dead port of the receiver: 16 runs.
An eighth of the senders put their only packet on the dead plane, and the limit is about three round trips. The loss timers allow for a full queue, so the first retransmission left after 2.0 to 2.3 round trips
from an idle NIC, and after 5 from a busy one or beside a trimmed sibling. It could then wait in the long writes' queue, or take the dead plane again. The second step was no better: one packet teaches a sender nothing.

## Options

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

## What failed

- **The next plane as the second one.** All retransmissions for one dead plane then took one port, and waited 17 us in its second class.
- **A quarter of a round trip.** With typical hardware, 14% of healthy lone packets were sent twice. With half, about 1% were, but tiny writes beside a busy fabric took 3.02 times their fair share.
  A margin between the two, by the reply's excess over the configured round trip, took 200 unseen seeds from 12 misses to 5. An independent test then counted 2.6%.
- **Preferring the answered planes without end.** If all routes of that plane were retired, the path policy waited for another, and the NIC never sent again. The oracle's congested scenario found it.
- **Leaving the retransmission to the grant, if the write had unsent packets.** No query renewed a very low grant any more, and two writes of one run stalled for 1 ms.
- **Answering behind a slow port.** A receiver that transmits at 100 Mbit/s sent four headers a write, and its incast took 1,080 us for 710. Without the replies and the second ACK it takes 800.
- **Expediting every short retransmission without trimming.** The second class has no ECN marks, so its drops looked like a fault's: suspects.csv named six components in a healthy incast.
- **Expediting every checked retransmission without trimming.** Pure incasts took 1.07 times as long, at worst 1.6: the second class holds less than the data class, which stayed empty. With half of them, and no preferred plane, 0.995.
  With none, first writes before large ones stay at 4.2 times their fair share.

## Result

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

## What they left open

A port that fails after the probes have passed. A write that is trimmed first, and whose retransmission meets that failure, needs two round trips and a loss timer: 4.0 to 5.8 times the fair share.
Entropy labels can also put a lone packet behind a 25 us queue of other traffic on one spine, which its probes pass.

A plane whose round trip is a quarter to a half longer than the others' reads as dead, in every step: 12.5% of a 128 KiB permutation is sent twice if one plane's links are 1 us longer (found by an independent test).
A first write cannot tell the two apart within three round trips. Later ones could, if the NIC remembered its late replies; that is not built.
