# Path health

The hold-down, the cap on lossy routes and the rules for slow planes have since changed: see [route-weights.md](route-weights.md).

## Problem

A lone NIC meets a 2% gray link's loss once in milliseconds, and one loss implicates four links. The link must
leave use after a few losses in all, and a repaired one must return within 200 us.

## Options

- **Each sender alone** retires the route on its first loss. Simple, but every sender pays a loss.
- **A burst of probes** to other leaves, to test the own uplink: 128 probes for a 2% link, and a crashed target
  gives a false verdict. Not built.
- **Both leaves retire the link on one loss.** Takes a healthy link for every loss. Not built.
- **An arbiter for each link**, which needs two reports that share nothing else. Chosen, on top of the first.

Seed 1, data packets lost to faults (slowest write in us):

| Scenario | Final | No arbiter | No retirement |
| --- | ---: | ---: | ---: |
| `gray-ring.toml` | 11 (1,071) | 44 (1,071) | 86 (1,066) |
| `step.toml` | 100,049 (1,631) | 127,909 (1,653) | 1,062,192 (1,678) |
| Permutation, link down | 124 (183.6) | | 721 (195.8) |
| Permutation, plane down | 54,066 (201.4) | | 443,491 (333.6) |

Retiring a 2% link saves packets but not time: it gives up all of the link to avoid 2% of it.

## Dead or lossy

Probes cannot show that a 2% loss has ended without hundreds of them. So the first probes classify instead. If
they are lost, the link is down and returns with the first answer. If they are answered, it is lossy and is held
down for a fixed time, then relearned at the price of two losses. A fault shorter than the detection looks lossy
and is held down too.

## Wrong guesses

- **A cap on lossy routes was enough for uniform loss.** With 2% on a whole plane, a ring took 1.157 of the ideal
  time: the cap was always full, and each loss retired one more route for a round trip. Exceeding the cap now
  restores all of them (1.109), and while that lasts a route stays in use until its probes fail (1.071).
- **One hold-down time suits every fabric.** With eight routes, one wrong verdict cost a third of a NIC's rate for
  2.7 ms. It is now a round trip for each route, at most 256.
- **Three consecutive losses mean a dead plane.** With two spines there is never a third, and with entropy labels
  and one of four spines dead they happen by chance: the worst 20 us window had 84% of the surviving capacity, and
  has 91% with a run of seven.

## A slow plane

A leaf at an eighth of its rate caused up to 9,800 retirements of healthy routes. Its members came late, three in a row retired the plane, a probe in the control class restored it, and the queue
was filled again. The receiver's comparison of the planes moves by 0.025 a round trip on marks alone, and without trimming it sees no drops.
Geometric means of the slowdown, with a NIC link, leaf or plane at 1/2 to 1/8 of its rate, on random 64-NIC fabrics:

| Rule at the receiver | Runs | Before | After | Cost |
| --- | ---: | ---: | ---: | --- |
| A member that is missing at the ACK counts as dropped | 102 | 1.096 | 1.067 | Lossy, late and flapping planes: 1.077 to 1.087. A link at half its rate overshoots: 1.05 to 1.21 |
| ... only in a plane with recent marks | 102 | 1.096 | 1.076 | The same overshoot |
| A plane with an excess of marks is cut to its arrival rate | 192 | 1.100 | 1.078 | Short stripes load the planes unevenly: a healthy run went from 1.08 to 1.30 |
| A plane with mostly late members is cut to its arrival rate (chosen) | 192 | 1.100 | 1.073 | Planes with extra delay: 1.185 to 1.188 |
| ... only with an excess of marks too | 192 | 1.100 | 1.078 | |

The last two rows include the next section's changes, which alone gave 1.111: the false retirements had been throttling the plane. Lateness does not count in an overload or among many
paced senders; a 120-to-1 incast took 2.24 with it and 1.27 without. On 150 new runs, with degraded fabric links and spines too, the mean went from 1.069 to 1.056, and no run was over 4% slower.

## Flapping planes

Packets that an outage had lost were declared up to a deadline later, and retired the restored plane again. And a repair was noticed up to three round trips late. 81 runs with a flapping NIC link, leaf or plane:

| Change | Slowdown |
| --- | ---: |
| None | 1.112 |
| Packets that were sent before the restoration blame nothing | 1.108 |
| A probe every half round trip, in place of two | 1.089 |
| Both | 1.083 |
| Both, with a probe every round trip and the rule for slow planes (chosen, for half the probes) | 1.088 |

## The rules for fabrics without trimming

Each was removed in turn, on 162 fabrics of the failover survey with source routes and two or four planes. Misses are those of P3, by summary.json.

| Variant | Misses | Retirements a run | Worst ratio of the slowest write |
| --- | ---: | ---: | ---: |
| All rules | 21 | 127 | |
| A wholly lost stripe is not congestion | 18 | 278 | 1.01 |
| A sibling from a nearly full queue is not congestion | 21 | 253 | 1.07 |
| A single lost packet retires its route without probes | 29 | 245 | 1.37 |
| The full hold-down time | 27 | 127 | 1.07 |
| Every loss beside queues needs probes | 17 | 97 | 1.09 |

All stay. The first two halve the false retirements, and are the only drop signal of `nscc`. The last variant would keep a gray link in use on any loaded fabric.
Never retiring the last usable plane removed one miss, and none of 7 on 128 new two-plane fabrics, and was not kept. Of 20 misses, 13 were on oversubscribed fabrics, and 6 were all-to-alls that lost a leaf. The guess that
false retirements cause them was wrong: in three missed runs that were traced, one route in all was retired after 190 us.

## A probe target with a dead port

A loss to a NIC with a dead port retires a route to its whole leaf. If that NIC's advertisement comes before the third loss, the route is not forgotten, and its probes go to the dead port for ever.
Half of the later probes now go to a random NIC of the leaf. Forgetting routes on an advertisement was not built: the plane balancer advertises working planes too, and would restore dead routes.

## Links are not routes

The rule for detours first counted retired links where it had counted routes. One dead route can retire two links, which is over 1/64 of 8 planes and 8 spines.
The detours then put a NIC's ports out of step, and its rotation doubled one spine and skipped another in every cycle. A ring at 25G, on 16 runs with a dead link or spine:

| Change | Slowdown | Lowest pace | Recoveries over 200 us |
| --- | ---: | ---: | ---: |
| None | 1.061 | 0.815 | 6 |
| The gains or the target of `PortWeights` scaled by R / D (wrong guess) | 1.059 to 1.062 | 0.815 | 6 |
| A slower rise of the detours' share | 1.059 | 0.820 | 6 |
| **Two links count as one route** | 1.018 | 0.937 | 0 |

The rotation is still sensitive to detours, and that rule is gone again: see [detours.md](detours.md).
