# Congestion control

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

## Known weaknesses

- Times and windows follow from the fabric, but the dimensionless gains were chosen by measuring `moe.toml` and
  `incast.toml`: the mark weight of 0.7, the cap on the decrease, and the delay response of 0.3.
- A NIC that loses one port on an oversubscribed leaf cannot tell that from a lost plane. It keeps up to half of
  the plane's share and gives that up as it is trimmed; a fixed half cost 6% trims and equal shares when the plane was
  down (1.044 against 1.009 on four planes). With a dead port it gets about 90% of its entitlement.
- A port that is slow rather than dead throttles the whole connection: one NIC link at 25 of 100 Gbit/s takes an
  all-to-all to 1.13 of ideal.
- Shares of an oversubscribed leaf are not exactly equal: with full uplink queues the trims fall on some NICs more than
  on others, and single 20 us windows reach 72% of a share. More room for ACKs in the floor, a smaller part of the lost
  plane, a higher binding threshold, jitter in the floor's pacing and a four times faster decrease each left the measured recovery above 320 us.
- A hot leaf's links run at about 5% trims.
