# One weight and one penalty for each component

The weight has since been removed ([recovery-ablations.md](recovery-ablations.md)), and the detours replaced ([detours.md](detours.md)).

## Problem

A ring of dependent 1 to 4 MB rounds often took longer beside a lossy, slow, delayed or flapping component than beside the same one dead. A probe or a late
packet restored it, and the next round's last packets took it again. Retirement, delayed planes, the receiver's plane balancer and the idling of planes by entropy
labels each handled one symptom, for long writes only.

## Decision

[Path health](../docs/path-health.md) has the rules. Retiring is right for short writes and wrong for long ones, so a component gets a penalty, and each packet
compares that with its slack. `survey_degraded.py`, over the same component dead, on seeds that were not used for tuning:

| Variant | Seeds from 510001 | Mean | Worst | Above 1.05 |
| --- | ---: | ---: | ---: | ---: |
| Before 9b4e67e, with the earlier congestion control | 200 | 1.031 | 1.755 | 53 |
| Final | 200 | 0.995 | 1.068 | 2 |
| 5fea728 | 100 | 0.993 | 1.050 | 0 |
| ... where no packet counts as late | 100 | 1.014 | 1.449 | 11 |
| ... where no port is avoided for its losses | 100 | 0.993 | 1.378 | 11 |

The 200 seeds from 500001 had a mean of 0.998, and two runs above 1.10. In one, a packet that met half of a new delay set the penalty, which is fixed. The other, a leaf at
5 Gbit/s with entropy labels, took 1.18.

The cost side is 240 long transfers beside one fault, on 2 to 8 planes, as a geometric mean over the earlier transport:

| Variant | Time | Runs over 5% slower |
| --- | ---: | ---: |
| Every relapse is held down, and one loss makes a port lossy with entropy labels | 1.004 | |
| Only one of 64 or more components is held down, two losses make a port lossy, and queues make a loss doubtful (chosen) | 0.994 | 9 |
| ... without late packets | 1.002 | 13 |
| ... without lossy ports | 0.993 | 7 |
| The chosen row with the new congestion control | 0.988 | 7 |
| ... without the labels' idling of planes | 0.991 | 13 |
| ... and with a proportional term at the receiver, in place of its capacity cut and mark history (chosen) | 0.989 | 9 |
| Final, on 240 new seeds; the worst is 1.21, and 27 are over 5% faster | 0.993 | 15 |

Single cases, seed 1:

| Change | Case | Before | After |
| --- | --- | ---: | ---: |
| A late packet gives its link a penalty | Half-rate link, over dead | 1.17 | 0.995 |
| A lossy port is left out of the last two round trips | 2% loss at a port, over dead | 1.01 | 0.992 |
| The arbiter retires a route | 2% loss between two leaves: lost packets | 172 | 10 |
| Senders redraw their plane when the receiver's ports change | Incast into a flapping port, over dead | 1.41 | 0.97 |

## Wrong guesses

- **A flapping port needs a hold-down.** That gave 1.01 to 1.09, and took long writes on two planes to 1.23 times their earlier time. The receiver trimmed at 70% load:
  each outage merged the plane rotations of the senders that skipped the port, until most were in step.
- **Slack is the connection's backlog.** In a ring the late NIC's rounds queue up, and each then took the delayed plane to its end: 1.10. A quarter of the backlog cost
  queues of short writes 3.6% against the whole, and half of it, with fewer false penalties, 0.3%.
- **A slow probe measures a link's delay.** On a 25 Gbit/s link the probes of 2,048 NICs were the queue. Each reply restored the link and each route notice retired
  it: 400,000 retirements, and 1.042 of ideal for the main job at 256 hosts. With a hold-down, and route notices only after 4 R, it is 33,000 and 1.011.
- **Any lossy minority of planes is worth avoiding.** With two or four planes that broke P3 in the last 60 us of 7 of 108 runs.
- **The receiver can compare the marks of single packets.** A 512-to-1 incast went from 5,497 to 5,615 us.
- **An integral controller is enough for a plane that lost a spine.** It retransmitted 3,400 packets, and 670 with the proportional term. Gains of 0.25, 0.4 and 0.6
  missed P3 in 8, 5 and 11 of 279 entropy fabrics at 1:1; the earlier transport missed 8.

## Missed: a tenth of the links down

The target is 1.10 of ideal. Seed 1:

| Attempt | Slowdown |
| --- | ---: |
| Before | 1.23 |
| A share of detours for each plane, which a mark lowers rather than resets | 1.25 to 1.29 |
| ... and dead links neither make a port lossy nor hold a healthy near link down (chosen) | 1.15 to 1.17 |
| ... and detours avoid the spines that were last marked | 1.14 to 1.16, at up to 2.8% trims |

Five seeds of the final code take 1.16 to 1.22. The fabric runs at 88% of the line rate, but a route needs two live links, and random detours load the survivors unevenly.
Entropy labels, which the switches reroute, take 1.13.

## Not smaller

The labels lost their idling of planes, and the receiver's controller half of its rules. But the table, the attribution and the estimators are new, so loss recovery and path health
together have more lines than before.
