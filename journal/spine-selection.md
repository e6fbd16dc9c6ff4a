# Spine selection

## Problem

In the main job every link of every tier is fully loaded. A queue with random arrivals at full load is a
random walk between empty and full, and loses about 1 / (2 B) of its capacity: 1.6% with 31 packets of
buffer, in each of two tiers. That, and not faults, was the largest part of the excess over ideal.

## Options

A slot-level model of one plane (4,096 NICs, 256 spines, groups of 512, the ring included) gave:

| Rule | Time over the bound | Trimmed at uplinks | At spine ports |
| --- | ---: | ---: | ---: |
| Random for each stripe | 1.028 | 1.60% | 0.85% |
| Clock: leaf port + time slot + an offset of the leaf | 1.020 | 0 | 1.74% |
| Latin square: sender's rank + receiver's rank + round | 1.006 | 0.02% | 0.20% |

Considered and not built, because feedback is too old: with 511 peers a connection sends once in 511
slots, in which a queue moves by 22 packets.

- Spines assigned by the receiver in its ACKs: balances the spine ports, and moves the random walk to the
  uplinks.
- A probe one round trip ahead of each stripe: fresh, but doubles the control packets.
- Serving 32 peers at a time, so that recycling good paths works: conflicts with shares by backlog.

## Decision

The Latin square for a uniform all-to-all, and the clock for everything else. The transport has no ranks,
so it derives them from the ids in a batch of equal writes; every member of the group gets the same. In
the simulator, seed 1, slowest write in us:

| Scenario | Final | Clock only | Random |
| --- | ---: | ---: | ---: |
| `random-placement.toml` | 1,384.0 | 1,398.8 | 1,407.3 |
| `step.toml` | 1,630.7 | 1,640.2 | |
| `permutation.toml` | 182.6 | 182.6 | 197.1 |

The square loses on short transfers (model, groups of 8 and 32: 1.078 and 1.048 against 1.039 and 1.025),
hence its minimum of eight stripes a spine. Unequal sizes get no square.

## Details that mattered

- **A fixed leaf offset resonates** with the period of the peer order: `random-placement.toml` takes 1,695 us
  with the clock and no redraw. But redrawing costs a lone connection its regular spacing (permutation 185.7
  against 182.6), so only a NIC with several peers redraws.
- **Adjacent ports must not take adjacent spines.** A host's eight NICs then reach each spine port as one
  burst. With redraws, `failover-spine.toml` trimmed 0.06% and took 1,398 us; with a golden-ratio stride,
  nothing and 1,389. The same holds for adjacent ranks in the square: on an 8,192-NIC copy of the main job,
  spine trims fell from 0.81% to 0.16%.
- **A retired spine's slot stays idle.** Filling it from another spine overloads that plane: permutation with a
  dead link 190.7 against 183.6, `step.toml` 1,653.6 against 1,630.7.
- **A slot that cannot reach one peer stays idle too.** It first went to the next peer, which is the same NIC
  for all 511 senders. In the main job the leaves after the failed one got twice their rate on one plane, and
  the step took 1.109 of the ideal time. With this and the reopening of redundant windows, measured only together,
  it took 1.033. The idling was first limited to an eighth of the slots; a 64-NIC all-to-all has more peers than that behind one
  leaf, and lifting the limit took 229 such fabrics from 57 misses of P3 to 49.
- **With more than eight planes, the start time must be that of the stripe's own ports.** It was the latest of all ready ports,
  so a second stripe in the same slot sometimes took the next slot's spine. On 16 planes with a dead spine, 30 seeds: 834 trims a run
  and five misses of P3, against 3 trims and none. The misses were first blamed on the plane balancer, then on the window.
- **Turns count slots, not packets.** Counting packets gave seven-member stripes a double turn every eighth
  round, at all senders at once.
- **Sending a write's short remainder at once**, instead of a round later, did not help: `step.toml` 1,636 and
  1,637 us against 1,633 and 1,634, and no less memory.

## The main job still trimmed 0.45%

Its P3 verdict was "broken", and the explanation had been chance: 511 senders make a receiver's 20 us window noisy. Logging every
window under 85% gave 1,383 dips, and a copy with 64 NICs a leaf had almost none after its first rounds. So it was not the senders' count.
The trims pointed at the cause: 24 million at the uplinks and 60 million at the spine ports, where the square should have allowed few.

- **The ring took the clock's spine.** It gets one slot in nine, at irregular times, so its spines were as good as random. A ninth of the load as a
  random walk loses 0.11 / (2 × 31) = 0.18% in each tier, which is about what was measured. A write beside a square now steps through the spines itself.
- **Bounded is not small.** A port serves 256 periodic streams of random phase, whose sum strays by 8 packets (one standard deviation) in a buffer of
  31. The eight NICs of a host start together and have the same peers, so evenly spaced offsets make them one stream: 32 streams, and 2.8 packets.

Share of packets trimmed before the last hop, and repeats, on a copy with 8,192 NICs, 32 spines and a leaf outage:

| Rule | Uplinks | Spine ports | Repeats |
| --- | ---: | ---: | ---: |
| Spaced offsets alone | 0.02% | 0.08% | 0.13% |
| The ring's own sequence alone | 0.00% | 0.06% | 0.09% |
| Both | 0.00% | 0.04% | 0.07% |

With 256 spines and 16,384 NICs, both together took the repeats from 0.15% to 0.05% and the slowdown from 1.020 to 1.012. In the main job the repeats fell
from 87 million to 4.8 million, and no healthy receiver had a dip. The simulation also became faster and smaller, since a repeat splits a stripe.

Coordinating the hosts of a leaf too would need the offset to depend on both ends' leaf ports. One offset for each group cannot do that.

The slack that the trims had given was hiding another fault: see "A repaired plane" in [loss-detection.md](loss-detection.md).

## ACKs and the clock

A NIC that spends 1.5% of its time on ACKs, as with one plane, skipped one spine in 65. The NICs skip at different times, so each queue was a
random walk again: a permutation into 32 KiB buffers trimmed 0.18% and took 1.025 of ideal. The clock now leaves out the NIC's ACK time: no trims, 1.016. NICs drift
apart by their difference in ACK load, which bounds a queue as periodic streams do.

## Detours around a retired spine

A port took another spine whenever its NIC's mark share was below 5%. At full load that oscillated, with a period of 250 us: the detours filled the plane's queues, the receiver's
plane balancer cut the plane, the marks ended, and the detours came back all at once. That caused the narrow margins of the P3 tests (0.86 to 0.90) and survey seeds 294, 317 and 355.
There were four defects.

1. In a Latin square the freed port took the next write's planned spine, which is always the same neighbour of the retired one. A detour now draws its spine.
2. All or nothing: by the time a mark returns, a round trip of overload is queued, and at full load it never drains. The share of detours now ramps.
3. The plane balancer took the arrival rate of a late plane for its capacity, although the senders were idling that plane's retired slots. With two spines it halved a plane that was already halved. It now counts what was offered.
4. Without trimming, overflows in that plane retired its healthy routes, since the siblings' planes had no queue. They now need lost probes.

150 survey fabrics at 1:1 with source routes, two or four planes and a dead spine or link. The window is the mean of each run's worst one:

| Variant | Misses of P3 | Worst window | Slowdown |
| --- | ---: | ---: | ---: |
| Before | 3 | 0.961 | 1.0325 |
| 1 alone | 3 | 0.966 | 1.0260 |
| 2 alone | 0 | 0.967 | 1.0284 |
| 1 and 2, a ramp of 8 round trips (chosen) | 0 | 0.971 | 1.0241 |
| ... of 16 | 1 | 0.970 | 1.0244 |
| ... of 8, and the old threshold as well | 0 | 0.972 | 1.0239 |

The ramp costs where capacity is spare. On 900 small fabrics, writes of 100 us went from 1.140 to 1.112 at full load, and from 1.065 to 1.076 at half load. A ramp of 4 round trips gave 1.069 there with the old threshold,
but without it one P3 test fell to 0.864. On 200 new survey fabrics the misses went from 5 to 1.

Leaves of 2 or 4 spines show the other two. On 240 of them: 68 misses before, 39 with 1 and 2, and 16 with 3. On 200 without trimming: 78 before, 38 with 1 to 3, 31 with 4, and 26 once repeats avoid
the spine that lost them. Most that remain have one plane.

With one plane and no trimming, the receiver takes a dead spine's losses for an overload, which then excuses them, so the spine can stay in use for 200 us. Probing a sample of the routes of such losses left the 26 misses
at 26, and gained 0.2% of time. It was not kept.

## Probes of a retired port

The rotation subtracts the time that control packets took of the ports in use, and it counted the probes of a retired port too. Those delay no data, so the rotation drifted. Once it crossed a slot, the NIC repeated a spine and collided with a neighbor.
At 25 Gbit/s, where a window of P3 has 15 slots, a ring beside a dead leaf then missed the promise about 250 us after the failure: in 4, 7 and 11 of 16 seeds with 8, 7 and 9 spines. Without those probes it misses in none.
My first guesses, the spine weights and parity, were wrong: it also missed with too many routes for the weights, and with parity off.
