# Sharing oversubscribed uplinks, and unequal planes

## Problem

A survey of one failure in each of 240 random 64-NIC fabrics (`tests/checker/survey_failover.py`) found a receiver below
85% after 200 us in 64. Printing each worst receiver's goodput sorted them: 23 ended with a correction of the measure
([ideal-and-recovery-time.md](ideal-and-recovery-time.md)) and a longer ACK delay, and 22 of the other 41 had an
oversubscribed leaf. There, the window over a NIC's connections rose and fell by factors, so two NICs kept whatever ratio
they had. Some sat at the floor, and their retransmissions came out of that floor: slowdowns were up to 1.42.

Six earlier remedies had changed constants of that window. None could work, since nothing in it led to equal shares.

## Decision: the rate is a function of the delay

As in FAST TCP, each NIC settles where its rate times the queueing delay is a constant. The constant follows from the
leaf: with every NIC active, the queue is 7/16 full. Traffic inside the leaf is not paced; the window had counted it.

Misses and mean slowdown on the survey's 45 source-routed 2:1 fabrics, one change at a time:

| Design | Misses | Slowdown |
| --- | ---: | ---: |
| Window with a floor | 16 | 1.090 |
| Delay pacing, target 1/2 of a buffer, floor 0.9 | 6 | 1.053 |
| ... with the clock's spine, not the stripe counter's | 9 | 1.067 |
| ... with a target of 3/4, of a whole buffer | 10, 12 | 1.055, 1.062 |
| ... with a delay response of 0.3, not 0.7 | 10 | 1.063 |

A floor of 0.98 instead of 0.9 took 91 such fabrics from 23 misses to 16. Entropy labels need twice the target: 1.151 against
1.087 on their 2:1 fabrics with one peer, since hashed links idle at short queues.

## Wrong guess: the survey covers the regime

Every NIC in the survey wants more than its share. A ring of adjacent hosts uses a quarter of the uplinks, and the first
version, which started at the equal share, took it to 3.0 and 3.4 of ideal on a 4:1 fabric (the window: 1.52 and 1.51).
Geometric mean slowdown over 42 healthy runs (2:1 and 4:1; ring, permutation and all-to-all; 1 and 16 MiB; 100G, 400G and entropy):

| Start | Slowdown |
| --- | ---: |
| Window with a floor | 1.150 |
| At the equal share | 1.170 |
| ... with the square root of the rate in the equilibrium | 1.163 |
| At 1.5, 2, 4 times the share | 1.158, 1.139, 1.144 |
| At 2, doubling until a queue appears, then halving | 1.127 |

No start suits both cases: when all NICs send 1 MiB at 400G into 64 KiB buffers, starting at the share gives 1.05 and at twice the
share 1.49, while a lone ring gets 1.24 and 1.02. The sender cannot know which it is within the first round trip.

A second sweep, of 800 random fabrics with every traffic pattern and kind of fault, found the next regression: with buffers of four to
seven packets the target was below the delay of an unloaded port, and a permutation took 1.44 instead of 1.06. Mean slowdown on its 2:1 fabrics:

| Change | Slowdown |
| --- | ---: |
| Window with a floor | 1.093 |
| Delay pacing | 1.094 |
| ... with a target of at least 8 packets (chosen), 16 packets | 1.085, 1.087 |
| ... with one packet time taken off each sample | 1.089 |
| ... with unmarked samples capped at a quarter of the target | 1.086, but more misses of P3 (10 against 4 in 40 fabrics) |

A delay average that rises more slowly than it falls should ignore a few hot destinations. Over 20 steps of `moe.toml` it did not
help: a mean of 1.047 with equal gains, 1.048 at 0.4 of the gain and 1.058 at 0.15. On seeds 11 to 15 the pacer is slightly worse than
the window was: 1.051 (1.054 without the plane balancer) against 1.047.

## Unequal planes

A NIC splits its load equally over the planes. That overloads a plane with a slow link, with a dead spine under entropy labels,
or with the load of a neighbour that has lost a port. `PlaneBalancer` leaves such a plane out of some stripes.

It can run at either end. The sender's averages miss one slow peer in 31, so it runs at the receiver, whose ACKs advertise the plane as
retired for that share of the time. Seed 1:

| Scenario | Without | At the sender | At the receiver | At both |
| --- | ---: | ---: | ---: | ---: |
| Ring, one NIC link at 25 of 100 Gbit/s | 1.065 | 1.011 | 1.013 | 1.012 |
| All-to-all, the same | 1.099 | 1.105 | 1.036 | 1.036 |
| Ring, entropy labels, many dead links | 1.271 | 1.177 | 1.178 | 1.229 |
| Ring, a plane at half its rate | 1.054 | 1.047 | 1.053 | 1.048 |

The sender's version is in commit c41514d. Slower updates for 255 senders, whose response takes a round, changed nothing (1.048 against 1.049).

- **A mark tolerance of 0.25** throttled planes whose dead spine was already retired: on 16 planes one NIC fell to 81%. It is 0.5,
  and 0.2 only where other ports can take the load.

- **A throttled plane can be a peer's only one.** With two planes and a dead leaf, the surviving plane looked congested, the
  skip share rose to 0.95 and the step took 2.1 of ideal. A last plane is never skipped.
- **Comparing the planes in an incast** took it from 1.01 to as much as 1.64 of ideal: single paced packets meet queues that differ by chance.
  With many senders only stripes with most of their members count now, and none do during an overload.
- **Single packets with REPS** are no remedy for entropy labels: 1.28 against 1.11 and 1.21 against 1.08 on two dead spines, better on others.
- **A slow port's queue is long in time.** At a quarter of the rate, a half-full buffer is 21 us, and a write's last packets waited in it: 770 to 804 us
  over 12 seeds, mean 790. With a tolerance that shrinks with the plane's share the mean was 778, but a repaired plane would take three times as long to return. Dividing the marks
  instead (782), or using the full tolerance after one unmarked round trip (786), oscillated. Using it after eight gives 769 to 777.

## A target above the buffer

A NIC with a dead port doubled its target delay, to win more of the other planes. But with a dead leaf or plane every NIC does, and 14/16 of a buffer, or 16 packets
of 15, keeps it overflowing. The target now stops at 0.7 of the buffer. On 196 source-routed 2:1 fabrics:

| Variant | Misses of P3 | Slowdown |
| --- | ---: | ---: |
| At most 0.7 of the buffer (chosen) | 28 | 1.049 |
| At most 0.55 | 27 | 1.052 |
| A floor of 0.95 | 33 | 1.048 |
| ... with the square root of the port ratio; and a floor of 0.9 | 37; 43 | 1.055; 1.059 |
| A target of 5/16 and at least 6 packets | 24 | 1.053 |
| Pacing with 30% jitter, against phase effects | 37 | 1.050 |
| Without trimming, a loss amid marks retires a route only after failed probes | 27 | 1.049 |

The last row does help where one plane is left, since a single packet has no sibling to show a full queue. Limited to such packets, it took 440 source-routed
fabrics without trimming from 45 misses to 36, and is kept.

On another 193 fabrics, with entropy labels too, no raise at all gave 33 misses against 42 and a slowdown of 1.080 against 1.069.

## Second design: a total rate, and skips by delay

The sections above describe the first pacer. Traces of every ACK at the worst receivers' senders showed five causes:

1. The rate loop oscillated. Its delay average lagged by a third of a round trip.
2. At full load a spine's queue has no restoring force, so differences from the start or from a fault stayed.
3. A stripe without its retired plane counted as half a slot. With two planes, that spine then had twice the load in the other plane: a
   delay of 66 packets beside 3 on the other spines.
4. At the end of an all-to-all, every sender gave its whole rate to the one leaf that was behind.
5. Nothing moved the neighbours of a NIC with a dead port to the plane that it had left.

[docs/protocol.md](../docs/protocol.md#oversubscribed-uplinks) has the resulting rules. The tuning set had 200 survey fabrics (mostly slow
ones, an eighth at 4:1), 60 healthy runs of 1 to 16 MiB, many of them lightly loaded, 40 of mixed traffic and 3 small versions of `moe.toml`. Each row
removes one part; a difference of three misses is noise:

| Variant | Misses of P3 | Slowdown: dead NIC link | Other faults | Healthy |
| --- | ---: | ---: | ---: | ---: |
| First pacer | 29 | 1.151 | 1.034 | 1.090 |
| Second design | 24 | 1.090 | 1.027 | 1.078 |
| ... with the first pacer's average and gains | 37 | 1.086 | 1.032 | 1.084 |
| ... halving after the start, with no measurement | 28 | 1.091 | 1.031 | 1.086 |
| ... without spine skips | 27 | 1.087 | 1.029 | 1.079 |
| ... without plane skips | 26 | 1.134 | 1.027 | 1.078 |
| ... without extra turns for a peer that lacks a plane | 23 | 1.123 | 1.027 | 1.078 |
| ... with the last connections inheriting the rate | 27 | 1.088 | 1.028 | 1.078 |

On seeds that were not used for tuning, with the survey's judge: misses, and the mean and worst slowdown. Commit b4fbb3b has the first
pacer with the new entropy labels. The 4:1 fabrics are the survey's with half the spines and half the bytes.

| Fabrics | b87fc39 | b4fbb3b | Second design (62e91be) |
| --- | --- | --- | --- |
| 300 source-routed 2:1, from seed 500001 | 52; 1.044, 1.50 | 53; 1.045, 1.50 | 29; 1.032, 1.40 |
| 150 with entropy labels, 2:1, from 500001 | 52; 1.075, 1.48 | 44; 1.057, 1.47 | 36; 1.047, 1.24 |
| 150 source-routed 4:1 (128 or 129 judged), from 510001 | 39; 1.062, 1.48 | 38; 1.061, 1.49 | 31; 1.045, 1.39 |

Another 60 healthy runs went from 1.085 to 1.075. `moe.toml` on seeds 201 to 212 is unchanged: a mean of 1.040 and at worst 1.066,
against 1.043 and 1.063. It took 12% and 23% longer to simulate, in two comparisons on a busy machine.

### What failed

- **One total rate, charged by the packet**, had 32 misses against 22 on 200 survey fabrics. When a plane died, every NIC
  doubled its load on the other at once. The rate stays relative to the usable planes, and only the target delay follows the total.
- **The index of the last member** as the only signal per plane: spine skips then raised the misses from 16 to 23, and with four planes
  a dead port still cost 1.16. It cannot show that one plane is empty. Plane skips that ignored the spine left one link at 55 packets beside a mean of 16, so
  both kinds now share one credit for each link.
- **Random spines instead of the Latin square**: 46 misses against 29.
- **A floor that a long queue lowers by 0.15** at any time let NICs with a raised target hold others at 0.83.
- **Holding back the last connections of any all-to-all** took writes of 128 KiB from 1.18 to 2.64 while it applied to retransmissions, and
  `moe.toml` from 1.036 to 1.042 while it applied to unequal writes.
- **Wrong guess: the raised target causes the misses after a dead leaf**, where it only lengthens the queues. Without it there were 26 misses against 21, and a dead
  port cost 1.169 against 1.088. Omitting it when both ends lack the plane changed nothing.
- **Fewer turns for a peer behind a dead leaf** (down to 0.93, 0.85 and 0.75 of the share): 28, 25 and 28 misses against 25 in 50 such all-to-alls.
- **A higher target for NICs above their share**, to fill lightly loaded links: 1.078 either way.
- **A target of 10 or 11 packets instead of 6 or 7** added 3 and 10 misses in two Plackett-Burman designs over the constants (32 and 24 runs of the tuning set). Their other large
  effects were the average's lag and the integral gain, 8 misses each.

## Unequal backlogs

An independent sweep found short all-to-alls on 2:1 leaves 10% to 20% slower than at b87fc39. Three of its six examples came from the
second design. They have writes of uneven sizes at 50G, an MTU of 512 or 1,024, and buffers of five round trips. The first pacer's target of
7/16 of such a buffer let the NICs with the most bytes send at the line rate for much of the run. The shorter target holds them at the equal
share, so they finish alone.

The ACKs already give the ratio w of a NIC's weight to the mean of a receiver's senders. Slowdown of the three, mean of 8 seeds:

| Variant | Entropy, 2 planes | Entropy, 8 planes | Source routes |
| --- | ---: | ---: | ---: |
| b87fc39 | 1.136 | 1.085 | 1.184 |
| Second design | 1.305 | 1.284 | 1.284 |
| Wrong guess: the drain after the start undershoots (0.04 instead of 0.25) | 1.305 | 1.286 | 1.287 |
| Wrong guess: the last NICs accelerate too slowly (idle gain 0.4) | 1.293 | 1.275 | 1.273 |
| The first pacer's target | 1.228 | 1.192 | 1.189 |
| A target that rises with w | 1.277 | 1.260 | 1.253 |
| A lower floor where w < 1 | 1.305 | 1.284 | 1.284 |
| The floor times w, at any delay | 1.163 | 1.147 | 1.153 |
| The floor times w, below 7/16 of the buffer | 1.223 | 1.203 | 1.200 |
| The floor times (w / 1.05)², below 0.7 of the buffer (chosen) | 1.125 | 1.109 | 1.111 |

That alone costs `moe.toml` trims and time, so a drop resets w to 1:

| Variant | 87 uneven all-to-alls | 72 of mixed traffic | `moe.toml`, seeds 101 to 110 |
| --- | ---: | ---: | ---: |
| Second design | 1.169 | 1.067 | 1.040 |
| The higher floor | 1.128 | 1.060 | 1.047 |
| ... only for one loss deadline after the start | 1.159 | 1.067 | 1.041 |
| ... reset by drops (chosen) | 1.137 | 1.060 | 1.042 |

On 485 oversubscribed scenarios that were not used for tuning, 22 became over 5% faster, and the worst 3% slower. Their uneven all-to-alls went from
1.152 to 1.124 and their mixed traffic from 1.063 to 1.057. 150 source-routed 2:1 fabrics of the survey, from seed 600001, have 19 misses of P3 either
way. `moe.toml` on seeds 301 to 320 went from 1.043 to 1.045, and its worst step from 1.078 to 1.090.

The other three examples have entropy labels, 16 or 32 planes and no trimming, and regressed before the second design. Two went from 1.21 and 1.24 to 1.42
and 1.38 between 92cfcc1 and b179abb; disabling the idle planes or the label probes now does not restore them. The skewed one went from 1.21 to 1.42
between 0224bf6 and 92cfcc1. The higher floor leaves them at 1.40, 1.41 and 1.48.

## Still weak

- P3 does not hold on oversubscribed leaves. Of the 29 source-routed misses, 22 are all-to-alls and 15 follow a dead leaf. Half of the
  all-to-alls with a dead leaf miss.
- At 50G a window holds two rounds of an all-to-all, so a jitter of a few packet times moves several senders' stripes out of it. Locking the
  rounds to the clock might help, and was not tried.
- Where a buffer drains in a small part of a round trip, the delay signal is weak, and a NIC with a dead port takes up to 1.4 of ideal.
- The shorter target costs some lightly loaded runs. The worst of 303 new ones, a ring of 1 MiB at 4:1, went from 1.07 to 1.20. With entropy labels,
  mixed traffic went from 1.071 to 1.085 on the tuning set.
- NICs with unequal backlogs get equal shares once the buffers fill. The floor that P3 needs keeps a light NIC from yielding.
