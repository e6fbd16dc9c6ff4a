# Sharing oversubscribed uplinks, and unequal planes

Superseded: explicit shares replaced the timetable and the polls of neighbors ([leaf-arbiter.md](leaf-arbiter.md)).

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

`docs/protocol.md` at commit 9f93114 has the resulting rules. The tuning set had 200 survey fabrics (mostly slow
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

## Third design: a timetable for all-to-alls

A quarter of the survey's 2:1 all-to-alls missed P3 at 8e534fb. Plots of every sender's rate and every packet's delay showed four causes:

1. After a dead leaf, retransmissions to that leaf used no turn of their connection. Its downlinks overflowed for the whole run (seed 513: 9% of all stripes were repeats).
2. Each NIC's rate follows its own delay samples, so the phases of a receiver's senders drift, and at times coincide (seed 1660).
3. The start at 2.2 times the share leaves up to 60 packets in the queues, which drain unequally.
4. At the end, connections finish at different times while a queue grows at the slowest leaf (seed 834).

Misses in 87 source-routed all-to-alls of the survey (seeds 1 to 3000, NICs of at most 400 Gbit/s), and the mean slowdown:

| Design | Misses | Dead NIC link | Other faults |
| --- | ---: | ---: | ---: |
| The pacer | 26 | 1.112 | 1.021 |
| Slots fixed by the clock, with extra and skipped slots from a PI controller for each connection and plane; best of 20 variants | 24 | 1.166 | 1.032 |
| The same slots with no controller, on the 61 runs without a dead NIC link (the pacer: 24) | 2 | | 1.024 |
| ... with the slots of a host's NICs interleaved | 0 | | 1.025 |
| No controller while polls show a busy leaf; the pacer after a port fault or a rise of the delay | 6 | 1.116 | 1.025 |
| ... but extra slots after a port fault, and skips above 9 packet times (chosen) | 2 | 1.066 | 1.022 |

**Wrong guess: locking the phases is enough.** Any probing for spare capacity, even for 1%, causes most of the jitter. A delay cannot tell a full
schedule from a half-empty one without building a queue, so the NICs of a leaf ask each other instead.

What broke the timetable on the way:

- A utilization that left room for the ACKs of two planes overloaded the last one, together with polls at a fixed interval (about 1.5% of the dead leaf's links). The polls now back off.
- Extra slots advanced a connection's virtual time, and the scheduler starved it for 60 us when the timetable ended.
- One credit for spine and plane skips never reached 1, since short delays to other leaves lowered it. The queue stood at 40 packets.
- Moving a repair off the spine that had lost it left up to 25 packets on other spines, which drain at 0.5% of the rate.
- Without trimming, the losses to a fault raise the trim share and cancelled the timetable. Cancellation now needs a long delay too.
- Cancelling on skips also during a port fault: 6 misses against 2.

### Entropy labels

On 149 such all-to-alls from seed 10000, with the labels of 22c149c:

| Design | Misses | Dead NIC link | Other faults |
| --- | ---: | ---: | ---: |
| The pacer | 57 | 1.118 | 1.031 |
| The timetable at 0.975 of the share | 43 | 1.080 | 1.048 |
| ... at 0.985 (chosen) | 44 | 1.082 | 1.041 |

This is a trade-off: commit 801f9b5 has the pacer. Starting the timetable only after the loss of a plane costs less, but had 31 misses in 84 against 29 with the
pacer and 22 from the start. One label for each connection and plane oscillates: 60 misses in 65 against 21. Batches of 16 to 64 rounds or with short packets took up to 1.61 of ideal
instead of 1.16, and are excluded.

### Port faults

The raised target had applied after a dead leaf or plane too, where it cannot gain anything, so its gain had to be low. Polls now distinguish the cases. Mean slowdown of 150 rings
and permutations at 2:1 and 4:1 with a dead NIC link:

| Variant | Slowdown |
| --- | ---: |
| Before | 1.097 |
| A raised target only after the polls' confirmation | 1.101 |
| ... with 3, 6, 12, 25 times the gain | 1.088, 1.083, 1.081, 1.079 |
| ... with 8 times, and a target relative to the NIC's rate before the fault, not to the equal share (chosen) | 1.073 |

### Rings and permutations

- **A timetable for one peer**: 20 misses against 15 in 169 slow fabrics, and a slowdown of 1.059 against 1.031. Few such leaves are saturated.
- **Other constants** (no spine skips, three times their gain, a slower average, a start at 1.1): 14 to 22 misses against 15.
- **A late first queue halved the rate** of a NIC that had been at its line rate for 80 us. Ending the start after a loss deadline took the worst of 8 seeds from 795 to 768 us.
- **At most 4% of increase a round trip while there is a queue.** When some writes end, their neighbours had grown a queue by a seventh of the elapsed time. The 2:1 ring of the results
  table missed P3 on 2 of 100 seeds, and now on none. A stronger response to the delay (1.2) had 4.
- **Polling the neighbours for the initial rate**: of 720 runs, 30 became over 5% faster and 35 over 5% slower. Removed.
- **A cap after a silent loss** took the mean slowdown of ring rounds without trimming from 1.267 to 1.239. For long backlogs it cost mixed traffic 1.090 against 1.078, so it applies only to short ones.

### Three plane controllers

On oversubscribed leaves the label balancer no longer idles planes ([entropy-labels.md](entropy-labels.md)). Disabling the receiver's `PlaneBalancer` there too made 8 of 200 runs with faults
over 5% slower, the worst from 1.06 to 1.36; the three worst have a slow NIC port. It stays.

### Result

Seeds 20001 to 22400 of the survey were not used for tuning. The second figures include the other transport changes up to 117cf52.

| 2:1 fabrics | Runs | Misses of P3 | Slowdown: dead NIC link | Other faults |
| --- | ---: | --- | --- | --- |
| All-to-all, source routes | 133 | 29, now 1 | 1.098, now 1.058 | 1.016, now 1.017 |
| All-to-all, entropy labels | 146 | 46, now 40 | 1.120, now 1.093 | 1.036, now 1.040 |
| One peer, source routes | 264 | 21, now 14 | 1.081, now 1.062 | 1.029, now 1.033 |

## Still weak

- P3 does not hold on oversubscribed leaves with entropy labels, or with one peer. 43 of those 54 misses are at 50G, where a window is 30 packet times and the delays of two
  spines differ by more than the 4.5 that it tolerates.
- All-to-alls with uneven sizes, later posts, or other traffic on the leaf have no timetable. After a dead leaf, their retransmissions can still keep its downlinks full.
- Of 600 new runs of varied traffic, 76 are over 5% faster than at 8e534fb and 21 over 5% slower. The worst are ring rounds at 4:1 (1.21 to 1.44) and an all-to-all in random groups of four (1.01 to 1.16).
- Ring rounds with 64 KiB buffers and no trimming take 1.48 to 1.68 of ideal on six seeds (before: 1.54 to 1.80). The first round still starts at 2.2 times the share.
- With one peer, a NIC with a dead port takes up to 1.43 of ideal.

## A paused host and the timetable

After a host paused for 150 us, its peers each had one connection left. Their loads were equally low, so the polls showed a saturated leaf, and the timetable kept them at one slot a round:
1.67 of ideal over eight seeds. A NIC now drops its timetable when a silent connection has made no progress for two loss deadlines, which gives 1.26.
