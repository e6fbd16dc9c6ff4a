# Congestion control

Superseded: rate grants replaced the adaptive window ([rate-grants.md](rate-grants.md)).

## Problem

One configuration must leave a fully loaded fabric alone, hold a 512-to-1 incast within 1% of ideal, and
share a hot leaf's links so that unequal writes finish together.

## First design: delay target (commit 03970e0)

Windows followed the queueing delay towards 5/8 of a buffer, gated by ECN, as Swift and NSCC do.

| Scenario | Delay target | Its gain set to zero | Final design |
| --- | ---: | ---: | ---: |
| `step.toml` | 1.201 | 1.048 | 1.031 |
| `failover-fabric-link.toml` without the fault | 1.059 | 1.016 (with it) | |
| `moe.toml` | 1.248 | | 1.052 |
| `incast.toml`, us | 5,697 | | 5,486 |

At full load a long queue is not a sign of overload: queues wander, and a sender that slows down never
recovers the time. The final design ignores delay until the receiver reports sustained trimming.

The NIC window below was later replaced ([uplink-sharing.md](uplink-sharing.md)), and so was the fair share ([fair-share.md](fair-share.md)).

## What each part gains

One part removed at a time, seed 1. `moe.toml` is one step; "uneven" is an all-to-all of 256 KiB to 16 MiB
among 128 NICs.

| Removed | `moe.toml` | Uneven | Incast 1 MiB, us (repeats) | Incast 64 KiB, us |
| --- | ---: | ---: | ---: | ---: |
| Nothing | 1.052 | 1.019 | 5,486 (0.98) | 361 |
| Connection windows | 1.209 | 1.184 | | |
| Scheduler shares by backlog | 1.141 | 1.029 | | |
| Weights in the fair share | 1.287 | 1.030 | | |
| NIC window | 1.060, 9% trimmed at uplinks | | | |
| Jump to the fair share | | | 6,107 (13.0) | 399 |
| Following the sender count | | | 5,533 (0.99) | 364 |
| Early repeat of a chance trim | | | 5,496 (0.98) | 362 |
| Delay response (0 instead of 0.3) | | | 5,669 (1.00) | 371 |
| Its damping (1 instead of 0.3) | | | 5,550 (1.01) | 368 |

Shares by backlog cost `step.toml` 1% (1.031 against 1.021 with equal shares, where the ring runs alone at
the end), and they delay the median write. They stay, since the slowest write of uneven traffic is the goal.

## Wrong guesses

- **The incast was both trimming and idle** (7,000 us and more). The guess was false path retirement; fixing
  that changed nothing. The cause was pacing over the latest round-trip sample: it acts two intervals late, so
  512 senders oscillated together.
- **Weighting the sender count by backlog** at the receiver, so that incast flows end together: 5,513 against
  5,495 us. Removed.
- **Probing above the fair share** raised the incast's repeats to 1.01 and gained nothing. After an overload only
  short queues raise a window.
- **A NIC window with no floor** was not fair. Driven by delay, four NICs on two uplinks held 75% to 117% of their
  shares; driven by its own trims, it was estimated to be as noisy. The share of the uplinks is known from the fabric's shape, so it is now a floor. Retransmissions
  first bypassed that window and sustained a 4% overload by themselves.
- **The last write of `moe.toml` is not always to a hot receiver.** On one seed it came from a heavy sender whose
  NIC window stayed at its floor, held by marks from a hot leaf (1.084). Weighting marks by 0.7 for that window gave
  1.060; by 0.5, 1.065 and less equal shares.
- **An unbounded decrease** emptied the hot leaf's links for 200 us (75% load), since the report lags.
- **Binding every connection at 6% trims** took an 8,192-NIC copy of the main job to 1.125, and a shorter copy to
  1.34 against 1.04 with no windows at all. A connection that sends once in 20 round trips cannot regulate.
  Worse, pacing turned its next stripe into eight single packets spread over a round, a delay that it never made
  up. Such connections now respond to an overload only, earn whole stripes while they wait, and reopen as soon as
  the trims stop.

## The main job's slowest writes

They were not the all-to-all's. The last ten were 64 MiB ring writes, some into a leaf with no fault. A trace of their windows
showed 3% to 6% trims there from the start, at 99% goodput. The senders do not respond, so a deficit of 0.1% accumulates as repeats
that circulate, and 0.8 us of backlog is already 4% of trims. The ring connection alone had fresh feedback, bound its window, and gave
up half its rate for all 511 others. A 16,384-NIC copy did not show this (1.015): 1.5% of its traffic stays inside a leaf, which is enough slack.

- Whether feedback is stale now depends on the receiver's sender count, not on the connection's weight.
- Trimmed packets of such connections wait for their next turn, which makes the same backlog a tenth of the trims.
- A NIC announces a retired or restored port. Senders had learned of both a round (190 us) late.

Together, on a half-length copy with 32,768 NICs on 512 leaves: 1.030 to 1.024, timeouts from 8,710 to 483, and the recovery
from the dead leaf from 964 us to 0. They were not measured apart there; the announcement alone saves at least 40% of the lost packets of
`load_sharing_test.cpp`. With the longer ACK delay as well, the main job went from 1.033 to 1.016.

| Tried | Result |
| --- | --- |
| Deferring repeats on every connection | An incast into 32 KiB buffers: 1.055 against 1.039 |
| Announcing a falling sender count at the end of an incast | 1 to 6 us of 361 or 5,485. Removed |
| A fair share that counts only the receiver's live ports | 57 misses of P3 against 58 in 229 fabrics. Removed |
| Adding the extra ACK delay to the largest window | No effect on the 16-plane dip that it was meant for, and `moe.toml` reached 1.106 (with the next row). Removed |
| No increase above 50% trims | A connection locked out of a one-packet queue still timed out. Removed |

| Slowing all connections to the pace of the slowest receiver | Not built: it ends without an incast, but costs every other receiver an eighth |

## Charging repeats to their connection

A repeat is load on top of the connection's share, so a backlog at a full leaf never drains. "Uneven" is an all-to-all of 128 KiB to 1 MiB among 256 hosts,
and "small buffers" one of 512 KiB into 48 KiB; two seeds each.

| Option | Uneven | Small buffers | Other results |
| --- | ---: | ---: | --- |
| No charge | 1.055, 1.061 | 1.020, 1.018 | |
| Skip a whole turn with a probability, for each repeat sent | | | A circulating packet is charged 19 times a round: the main job's failed leaf fell from 87% to 83% |
| ... for each trim reported, always | 1.046, 1.045 | 1.063, 1.087 | A skip shifts the sender against the others, which causes more trims |
| ... from the target trim share | 1.043, 1.039 | 1.020, 1.023 | |
| The deferred repeat uses slots of its turn | 1.049, 1.054 | 1.020, 1.018 | A stripe's second ACK sent most repeats early |
| ... and no ACK ends the wait, always | 1.039, 1.051 | 1.169, 1.188 | |
| ... from half the target (chosen) | 1.030, 1.054 | 1.019, 1.018 | Repeats in "uneven" fell from 2.6% to 1.5% |

Charging connections with fresh feedback too cut the dips on oversubscribed leaves from 1,588 to 597, but hardly the count of fabrics with one (28 to 25), and slowed short all-to-alls. Not kept.

## The end of an all-to-all

Receivers behind a failed leaf are still busy when all others finish, and every sender then turns to them at line rate. Without trimming that took up to 1.55 of
ideal; the same scenario now takes 1.02. The sender foresees it, from its own count of peers against the receiver's count of senders, and binds the window at the fair share
of the planes that are left. Misses of P3 among 150 source-routed all-to-alls at 1:1 fell from 20 to 4.

| Variant | Result |
| --- | --- |
| For every receiver | `step.toml` 1.028 against 1.021: a connection that alone is late waits for a count that it learns a round later |
| The share of live planes in every fair share | `moe.toml` up to 1.096: the plane balancer's advertisements flicker |
| Only with more than a window of backlog | 33 misses against 29 in 222 fabrics |
| The fair share of the uplinks, on oversubscribed leaves | One miss fewer in 63, and 1.055 against 1.047 of ideal |
| Scaling a window that was already bound | Halved twice: 60% goodput for 80 us. It is now cut to the share, never by it |
| Cutting again while an overload lasts | No fewer misses |

## Stragglers at a hot leaf

In `moe.toml` a NIC that needed 97% of its line rate got 87% of it, like its neighbours, and one of its writes ended 60 us after all others. The additive increase is now
proportional to the share of its bytes that a connection has left. One step of each of 12 seeds:

| Factor of the increase | Mean | Worst |
| --- | ---: | ---: |
| 1 | 1.048 | 1.071 |
| 2 | 1.047 | 1.064 |
| 2, 3 (chosen), 4 times the share left | 1.043, 1.043, 1.042 | 1.051, 1.063, 1.057 |
| 1.5 times its square root; 4 times its square | 1.047; 1.048 | 1.063; 1.071 |

The worst case is chaotic: unrelated changes moved it between 1.066 and 1.083, and one of the table's seeds reached 1.126 without this factor. A NIC with one peer keeps
a factor of 1, since incasts were slower with it (1.053 against 1.050).

## Wrong guess: the sweeps cover mixed traffic

Both changes above were tuned with one write on each connection. A survey of 1,750 random mixes of up to 128 writes a connection found 98 more than 5% slower and 57 faster. The share left was that of the
current write over the whole backlog, so with many writes a window hardly grew (2.10 to 4.68 of ideal). And a NIC whose ring had finished cut its light incast connection to a tiny share (1.42 to 2.18).

The factor now applies only to a backlog of one write, and the fair share is kept only by a connection of about the mean weight among three or more. On 599 new mixes the geometric mean is then 0.999 of that before
either change, with 11 more than 5% slower and 16 faster. Requiring the receiver's sender count to be near the NIC's peer count instead made other mixes 2.3 times slower.

The thresholds are measured, not derived: a fifth of the peers finished, more than two peers, and a relative weight above 0.8. The last two were the best of six variants on 400 mixes. They are special cases for
one cause, which remains: the fair share is wrong when a NIC's backlogs are unequal.

## Many short writes in an incast

A receiver counts a sender only while one of its writes is incomplete, so with short writes the count flickers: 14 senders of 256 writes of 32 KiB take 1.85 of ideal. The first guess was that
windows count packets and not bytes, but full packets are slow too. A header flag for "another write is queued" (commit 81821b7, reverted) gives 1.004.

It is not kept, because of the 599 mixes above 32 became more than 5% slower instead of 11. The NIC's mean weight is also biased by the order of its posts, and correcting that as well gave 52 slower and 55 faster.
The flag needs a fair share that is right for unequal backlogs first.

## Known weaknesses

- Times and windows follow from the fabric, but the dimensionless gains were chosen by measuring `moe.toml` and
  `incast.toml`: the cap on the decrease, and the delay response of 0.3.
- When a step ends, the receivers behind an oversubscribed leaf with a dead link still share it unevenly for 20 to 40 us.
- A hot leaf's links run at about 5% trims.
