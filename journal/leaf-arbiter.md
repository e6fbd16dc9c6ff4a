# Explicit shares of oversubscribed links

## Problem

Four mechanisms set the rate on an oversubscribed leaf: a delay pacer with four phases, a timetable for equal all-to-alls that are posted in one batch, polls of the neighbors, and horizons from an
arbiter ([uplink-sharing.md](uplink-sharing.md), [leaf-horizons.md](leaf-horizons.md)). The timetable existed because probing for capacity causes jitter, and the polls because it needed to know whether the leaf was full.

## Decision

The arbiter knows both. It now returns rates, and a NIC sends at exactly that rate, whatever its traffic. Equal traffic is then periodic by itself. The arbiter also counts the leaf's working planes, which tells a failed port from a failed leaf.

Misses of P3 and mean slowdown on 142 fabrics at 2:1 of `survey_failover.py`. Each row includes those above it, and some retuning:

| Design | Misses | Slowdown |
| --- | ---: | ---: |
| The four mechanisms, which were tuned on these seeds | 10 | 1.045 |
| Explicit shares alone | 35 | 1.058 |
| Plane and spine skips kept; ports make up for a plane only if both leaves have it | 26 | 1.034 |
| Idle slots and ACKs count in the grant; retransmissions use turns | 19 | 1.034 |
| A peer's missing planes end the slot, so the next stripe is whole | 17 | 1.033 |
| No burst at the start; idle slots finish a turn; a shallower bucket | 11 | 1.035 |

On 151 such fabrics from seed 700001, not used for tuning, both designs have 14 misses, and the mean slowdown falls from 1.037 to 1.027.

| Removed | Ring with a dead port, us | Ring rounds without trimming, us | Experts |
| --- | ---: | ---: | ---: |
| Nothing | 1,095 | 936 | 1.038 |
| The arbiter; each NIC's controller probes | 1,521 | 1,542 | 1.067 |
| Plane and spine skips | 1,266 | 936 | 1.042 |

## Traffic inside the leaf

A ring inside each leaf beside a ring across leaves, at 4:1. At first the NIC waited whenever its pacer held the connection whose turn it was, and a receiver scaled
all grants by its leaf share. That is harmless while shares are proportional to sizes, but not with the minimum share or a priority. Slowdown:

| Sizes, local and remote | At first | Local peers take idle ports | And divide the receiver's spare rate by size |
| --- | ---: | ---: | ---: |
| 96 MB, 32 MB | 1.209 | 1.062 | 1.014 |
| 64 MB, 4 MB, at 16:1 | 1.763 | 1.020 | 1.020 |
| 96 MB, 32 MB with high priority | 1.741 | 1.626 | 1.036 |

The experts fall from 1.037 to 1.026. A second weighted queue for local peers was not built: round robin needs no virtual time.

## The pace test at 2:1

Half of the all-to-alls at 2:1 failed the pace test, with or without a fault. Traces showed three causes:

- **A NIC or a connection that lags never catches up**, because weights are posted sizes. It ends up to 200 us after its neighbors.
- **Without a hint, a paced NIC's spines were balanced for its uplinks only.** Each destination leaf saw a random choice, and its queues differed by 10 us.
- **A window holds too few stripes.** At 8 × 50G it has 12, from five senders, and no queue in front of the receiver evens them out.

The figures are of 71 all-to-alls of `survey_recovery.py` and 69 of `survey_failover.py`, all at 2:1. They have each write stepping through the spines by itself, which alone took the slowdown
of 45 of them from 1.037 to 1.035. The judge had 6 us added to H, an estimate of [its own error](pace-and-control.md) at the time.

| Weights | Recovery survey: mean pace, misses | Failover survey: slowdown, misses |
| --- | ---: | ---: |
| Posted sizes | 0.817, 35 | 1.036, 10 |
| Backlogs at the arbiter | 0.823, 33 | 1.046, 22 |
| ... and at senders and receivers, which passes the test exactly in a fluid model | 0.867, 33 | 1.044, 30 |
| ... and half stripes, with local peers on the idle ports | 0.877, 27 | 1.055, 25 |
| Backlogs at the arbiter, beyond a lag of half a round trip | 0.827, 29 | 1.038, 10 |
| ... and at hinted senders, beyond a lag of one turn | 0.852, 30 | 1.036, 16 |
| ... and local peers on the idle ports | 0.848, 30 | 1.032, 12 |

Exact backlogs give equal NICs slightly different rates, so their phases drift, and a 2 × 50G window of 15 packets needs those phases. The tolerance keeps them. At the
sender, catching up for a peer without a plane takes the others below the equal share that the recovery time demands, so only the arbiter does it, beyond one round trip.
Catching up only in the sender's last eight round trips takes the pace misses of 90 equal all-to-alls from 32 to 25, but still fails the promise test of the recovery time.
Quarter stripes and single packets were worse than half ones.

The controller's gains are those of a port. For a share of the links, a lower target, a lower load gain and no rise at full load take the pace misses of 147 runs at 2:1 from 43 to 38, and retransmissions from 0.51% to 0.44% (4b3c2cc).
But a hot leaf's links then idle: two seeds of `moe.toml` took 1.102 and 1.057 instead of 1.051 and 1.033, mostly through the target. One set of gains stays.
Leaving a skipped slot of a Latin square idle gained nothing (30 misses against 28), and is gone.

All together, on 379 fabrics at 2:1 with 50G links or 2 × 100G: the recovery time is missed in 61 runs instead of 79 (the four old mechanisms: 61), and the pace in 24.
**That did not carry over to other seeds.** From 960001, the 160 fabrics at 2:1 have 23 misses of the recovery time instead of 19. From 800001, the recovery survey's 95 have 37 runs that do not hold
instead of 39, and by the outside judge 44 instead of 41. On the 147 runs above, the slowdown fell from 1.049 to 1.042.

No gain from: a bias-free load error, larger samples, 0.97 or 0.98 of the links, no early release of a share, limited growth with trimming, other tolerances of the balancer,
or making up for a far leaf's plane (slowdown 1.039 to 1.037, the same misses). Without spine skips a single peer's slowdown goes from 1.031 to 1.034. Holding down a port that relapses within four round trips halves the
retransmissions beside a fast flap, and changes neither the misses nor, for the better, the time.

Each remaining special rule, removed alone, on 237 of those fabrics (54 misses of either test). All but the last also fail a promise test of oversubscription, so they stay:

| Removed | Misses |
| --- | ---: |
| Four reports before ports make up for a plane | 64 |
| The first reply waits for the other reports | 63 |
| Retransmissions wait for their turn; keep their spine | 57; 56 |
| A split turn may be finished in debt | 55 |
| Shorter turns for a peer with a failed port (slowdown 1.036 to 1.038); idle slots finish a turn | 54; 54 |
| The receiver counts idle slots as load | 56 |

## Wrong guesses

- **A standing queue at one spine comes from the failure.** It came from the start: each NIC's pacer began with four stripes of credit, and 6 us of queue drained at 0.5%.
- **The receiver can spread its senders' phases** by modulating grants with a virtual queue: 1.043 against 1.044. The phases were lost at the sender, where a slot that was only idle did not count toward its turn.
- **A leaf that is not full can grant the line rate.** All NICs then used it at once. The level now extends continuously.
- **Keeping a paused NIC in the arbiter's table** prevents the drops of ring rounds: 1,104 us against 1,174. Limiting a share's growth to 3% gave 899 us, and 12.5% gave 981.
- **That limit of 3% is free.** Among 2,000 new seeds of the traffic survey, a NIC on a half-empty leaf took 1.27 of ideal, against 1.07 before the redesign. It now starts at 25%: the worst is 1.12.
- **What remote senders leave is always enough for a local one.** After it had released its share they left 0.05%, and its last packet waited 1.4 ms: 2.93 of ideal, in one seed of 600.
- **The planes on which ACKs may return are those that work.** After a late member they are a single plane, and a slow NIC sees few packets between two reports.
  At a step's end the arbiter then counted 1 plane of 7, and the lower grants sustained that for 25 us. `DeliveryPlanes` counts arrivals, and needs a large sample.
- **The last dips of the pace come from NICs of a leaf that do not finish together.** Of 94 all-to-alls of the recovery survey, 37 have a pace under 0.85. With the
  remaining backlog as the arbiter's weight they were 34 to 39, with catching up at the end of a paced all-to-all 37, and with idle ports for its local peers 36 to 38.

Chains have not made the limit on a share's growth needless. Without it, 60 oversubscribed jobs without trimming took 0.993 of their time, but 100 others 1.003, and the worst 1.26.

## Limits

- A hot leaf's links run at 99% with under 1% trims, where the windows kept them full with 3%. The experts take 1.026 against 1.012.
- A window of P3 at 2 × 50G holds 15 to 30 packets. It is met only while the senders stay in step, which entropy labels do not achieve.
- Priority is not reported to the arbiter.

## Short rounds: a reserve for NICs that pause

A ring of 16 rounds of 1 MB at 4:1 (256 NICs, typical hardware) takes 866 to 905 us for an ideal 660, and up to an eighth of its packets are trimmed. The loss is not only latency: capping every share at 1.15 and 1.3 times the equal one gave 808 and 777 us instead of 885.
A NIC's measured rate includes its pause between two rounds, so the arbiter gives its share to the others, and it returns before a reply can make room.

| For a NIC that has resumed within eight reports | Mean step of seeds 1 to 3, us | 60 random oversubscribed rings and windowed all-to-alls: mean, best, worst, over 1% slower |
| --- | --- | --- |
| Nothing (one step) | 885, 866, 905 | |
| Its weight stays during a pause (one step) | 816, 762, 845 | |
| Its demand is the line rate | 843, 844, 871 | |
| ... and half an equal share stays reserved during a pause | 770, 774, 808 | 0.995, 0.74, 1.10, 16 |
| ... only once some NIC's multiple is below 0.92 | 764, 813, 826 | 0.995, 0.78, 1.07, 8 |
| ... below 0.8 | 826, 861, 863 | 0.998, 0.94, 1.05, 5 |

It is not kept, since jobs with long pauses or windows lose what the ring gains. The commit "Reserve uplink shares for NICs that pause between short rounds" has the fourth row. A [hint](chains.md) that keeps the receiver's share solved the case without a change to the arbiter.
