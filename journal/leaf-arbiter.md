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

## Wrong guesses

- **A standing queue at one spine comes from the failure.** It came from the start: each NIC's pacer began with four stripes of credit, and 6 us of queue drained at 0.5%.
- **The receiver can spread its senders' phases** by modulating grants with a virtual queue: 1.043 against 1.044. The phases were lost at the sender, where a slot that was only idle did not count toward its turn.
- **A leaf that is not full can grant the line rate.** All NICs then used it at once. The level now extends continuously.
- **Keeping a paused NIC in the arbiter's table** prevents the drops of ring rounds: 1,104 us against 1,174. Limiting a share's growth to 3% gave 899 us, and 12.5% gave 981.
- **The planes on which ACKs may return are those that work.** After a late member they are a single plane, and a slow NIC sees few packets between two reports.
  At a step's end the arbiter then counted 1 plane of 7, and the lower grants sustained that for 25 us. `DeliveryPlanes` counts arrivals, and needs a large sample.
- **The last dips of the pace come from NICs of a leaf that do not finish together.** Of 94 all-to-alls of the recovery survey, 37 have a pace under 0.85. With the
  remaining backlog as the arbiter's weight they were 34 to 39, with catching up at the end of a paced all-to-all 37, and with idle ports for its local peers 36 to 38.

## Limits

- A hot leaf's links run at 99% with under 1% trims, where the windows kept them full with 3%. The experts take 1.026 against 1.012.
- A window of P3 at 2 × 50G holds 15 to 30 packets. It is met only while the senders stay in step, which entropy labels do not achieve.
- Priority is not reported to the arbiter.
