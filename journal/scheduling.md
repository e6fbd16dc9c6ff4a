# One scheduling policy for both ends

## Problem

The sender weighed connections by posted size, and the receiver by the bytes left. A 1 MB all-to-all beside a 64 MB write took 642 us instead of 40. Senders of a windowed
all-to-all that met at a receiver finished together and moved on together. Ranks and phases came from a batch of posts, so posts 0.2 to 1 us apart cost 7%.

Figures below are of seed 1. "Windowed" has 64 NICs, "uneven" 64 NICs with 0.25 to 16 MB, and "small job" is the main job's traffic on 512 NICs with 3/8 of the sizes.

## The receiver's weight

With an early version of the grants:

| Weight | Windowed, us | Serial posts, us | Incast without trimming | Small job, us |
| --- | ---: | ---: | ---: | ---: |
| Bytes left (finish together) | 9,338 | 3,454 | 1.19 | 2,471 |
| Posted size (chosen) | 5,629 | 3,457 | 1.009 | 2,476 |
| The lesser of the bytes left and four times those sent | 6,635 | 3,520 | 1.27 | 2,550 |
| Nearly equal (a minimum of 0.99) | 5,616 | 3,541 | 1.010 | 2,594 |

Bytes left have a second defect: a sender whose phase is later sees a smaller sum and gets more, so the 512 phases of an incast converge. It
took 6,374 us instead of 5,490, trimming and idling at once. A random addition for each sender repaired only the case with trimming. Half the posted size plus half the rest: 5,573 us.

### Windowed all-to-alls

Most of the mixed survey's excess over the ideal time is head-of-line blocking: with one or two writes open, a sender that meets another at a receiver idles. The ideal time assumes that they never meet.
Serving one of them first frees it sooner. Mean slowdown of 209 scenarios on ideal hardware (reps + nscc: 1.143), and pace misses of 74 all-to-alls at 1:1:

| Receiver's weight | Mixed | Pace misses |
| --- | ---: | ---: |
| Posted size | 1.102 | 9 |
| Up to 16 times that as the write advances, by the share of its NIC (6ab7b79) | 1.093 | 24 |
| Times the square of the connection's age, up to 16 round trips | 1.095 | 9 |
| Times the time since the NIC's last post, up to 64 (chosen) | 1.095 | 11 |

Half of the baseline's excess would be 1.071. The first alternative breaks a promise, and takes an incast with 32 KiB buffers from 1.007 to 1.037. Limited to NICs with few peers it is harmless at 1:1, but at 2:1 the pace misses go from 35 to 55 of 112.
The last needs no state for a connection. It loses 0.1% on uneven all-to-alls, and takes the worst ratio to the baseline from 1.19 to 1.12. A cap on the size of a NIC with few peers gained nothing (1.102).
A lower minimum share, which strict service order needs, starved senders: up to 2.3 times the time.

## The minimum share

A floor that is fixed at the post sees the first writes of an all-to-all beside a ring as short. The floor is therefore recomputed with each turn, and is
defined on the share: 5/8 of an equal one. It does not bind in the main job, where a write has 1/575 of its NIC and the floor is 1/819. With 2/3 it
bound by 2% in `RingBesideAllToAllKeepsQueuesBounded`, which broke the Latin square (0.23% trims against 0.001%). 1/2 would, by calculation, give the short all-to-all about 91 us.

Storing the raised weight in each connection was wrong. A receiver's first senders kept theirs for a round of 511 turns, the sum was too large, and the later ones got too little:
a short copy of the main job on 8,192 NICs trimmed 394,000 packets instead of 12,000. The weight is now derived from a count.

The floor made the first burst of an incast beside a ring six times as large, and the ring took 208 us instead of 194. The raised share therefore lasts half a round trip until the first ACK:
196 us. A quarter gave the short all-to-all 80.1 us against 78.5.

`WritesPostedTogetherFinishTogether` required writes of 4 and 1 MiB to end together, which is the policy that this replaces. It now has sizes within the floor, beside a test of the floor.

## Catching up

A connection that its receiver had slowed kept unbounded credit and later stopped the others. With four turns of credit it ends alone instead, at a small share. The pace test of P3, on 56 all-to-alls of the recovery
survey, and the mean slowdown of 60 mixed scenarios:

| Sender's size | Mean pace | Mixed | Other |
| --- | ---: | ---: | --- |
| Posted | 0.811 | 1.111 | Windowed 5,776 us |
| Raised by the lag behind a planned backlog | 0.834 | 1.114 | |
| Backlog | 0.864 | 1.114 | |
| At most three times the backlog (chosen) | 0.867 | 1.109 | Windowed 5,530 us |
| ... also with a hint | 0.897 | | Small job 2,582 us against 2,466; four of five failures at 2:1 miss P3 |
| ... with a hint, only for a lag above two turns in the last eighth | 0.888 | | Two of those five miss P3, so it applies only at 1:1 (chosen) |

## The hint

Ranks could come from the set of active connections, but a ring's peer shifts half of them by one, and each NIC's position in its round would depend on its first few posting intervals. By estimate either
leaves queues of about 20 packets, so this was not built. With the hint, later posts start at the virtual time of the first. The NIC's position is then its stripe count, whatever the intervals.

## Gaps in the main job's arrivals

On typical hardware with a plane down, one of 131,072 receivers fell below 85% for a window, 237 us after the failure. In small copies, some receivers had a gap of 2 to 3 us in every round.
The figures are the lowest, the 10th and the 100th of 1,024 receivers' worst windows in Gbit/s, of 689, with 3/8 of the sizes.

| Change | Worst windows | Slowdown |
| --- | ---: | ---: |
| None | 606, 618, 639 | 1.030 |
| A hinted write adds to its connection's size | 636, 649, 660 | 1.033 |
| ... and a new write starts at the lowest key (chosen) | 632, 647, 660 | 1.029 |

A ring peer inside the group shares its connection with the all-to-all. The second post reset that connection's size to the backlog, up to 13% less than every other ring's. That NIC's round was 1.5%
shorter, and it drifted through the others' phases. And a ring that was posted after the all-to-all started at a virtual time that the first posts had driven three rounds ahead, so it sent nothing for 180 us.

That was not enough: at full size the recovery takes 230 us instead of 237, with a slowdown of 1.013 instead of 1.016. The worst of 8,192 receivers gets 601 one round after the failure, and over 630 later.
In a trace, a receiver had 30 us with a third too few arrivals in each round, which its queue bridged in every round but that one. Not charging a fault's retransmissions to the grant gave 609, and refunding them 598.

Three wrong guesses came first, none of which moved the worst windows after the failure:

- **The gap comes from charging retransmissions to the grant.** Not charging them made it worse.
- **An ACK clock would even out the arrivals.** Delaying a connection's next turn by its queueing delay cut trims by 30%, but the turns then clump at the sender, and each goes through the heap.
- **The noise is the start jitter.** Taking the position in the round from the clock gained 0.1% on ideal hardware, and lost 0.7% with spaced posts.

## Each part by itself

| Removed | Effect |
| --- | --- |
| Minimum share | The short all-to-all 78 to 662 us |
| Three times the backlog | Windowed 5,530 to 5,776 us |
| Late posts catch up | Small job with spaced posts 2,483 to 2,525 us, trims 0.4 to 1.1% |
| Latin square | On 8 to 32 spines only trims: 0.4 to 0.6%. [spine-selection.md](spine-selection.md) has its gain on larger leaves |

## Catching up with a full receiver

The forecast found this one: in a month of the main job at 512 hosts, a lasting dead NIC link was 98% of the loss, and a fifth of that was the transport's. Such steps took 1.03 of their ideal time, and none of the shipped scenarios has that fault.

A connection to a NIC with seven ports sends seven packets a turn, so it lags by two turns after sixteen. All 511 senders then began to catch up in the same round, out of the turn of credit that their grants allow.
The receiver saw 2 to 3.8 times its capacity and then nothing, in waves of one turn's period, for a millisecond. I first took the waves for an unstable rate controller; its trace showed that only a tenth of the senders were limited by their grants.

Slowdown of an all-to-all of 256 NICs beside a ring:

| Catching up | 3 dead NIC links | 2 that die at 1 ms | A leaf reboots | 2 links at half rate |
| --- | --: | --: | --: | --: |
| Always | 1.0195 | 1.0149 | 1.0072 | 1.032 |
| Up to 1.2 times the grant | 1.0143 | 1.0108 | 1.0079 | 1.033 |
| Up to 1.05 times the grant over the peer's share of ports | 1.0134 | 1.0106 | 1.0082 | 1.032 |
| Never | 1.0104 | 1.0095 | 1.0075 | 1.029 |
| Not while the peer advertises a retired port (chosen) | 1.0091 | 1.0101 | 1.0074 | 1.030 |

With seven senders the same rule cost 0.3%, and failed `ReceiversThatAreBehindGetNoIncast`: there the grants act in time. It applies only if a round of turns exceeds a round trip.

On a held-out job (384 NICs, typical hardware, 512 KiB), whose writes end before the lag, it is neutral: 1.020 against 1.018, and 1.023 against 1.025.

The slow link has another cause: the weight of the receiver's port oscillates with a period of three turns, since a sender applies an advertisement a turn later. Dividing the gains by half the turn time in samples gave 1.025 at half rate, and 1.011 for 1.022 at three quarters.
On the held-out job it made a brief slowdown worse (1.036 against 1.026) and raised the trims by 40%, since healthy NICs use the same loop to balance their ports. Not kept.

What worked is a floor in place of lower gains: a congested port delivers exactly its capacity, so its weight need never fall much below that. The slow port is then busy 99% of the time, from 80%.

| Floor, as a share of what the port delivers | Half rate | A quarter | Three quarters | A quarter for 700 us | A leaf at half rate |
| --- | --: | --: | --: | --: | --: |
| None | 1.031 | 1.031 | 1.022 | 1.018 | 1.042 |
| 0.8 | 1.023 | 1.030 | 1.015 | 1.018 | 1.042 |
| 0.92 (chosen) | 1.021 | 1.027 | 1.009 | 1.017 | 1.033 |
| 1 | 1.023 | 1.025 | 1.010 | 1.017 | 1.032 |
| Held-out job: none | 1.038 | 1.034 | 1.030 | 1.026 | 1.035 |
| Held-out job: 0.92 | 1.032 | 1.036 | 1.018 | 1.029 | 1.030 |

Each is one run. The healthy held-out job and a 512-to-1 incast beside a slow port are unchanged within 0.1%. The rest is the tail: the last senders end a whole turn after the others.

## Late dips of an uneven all-to-all beside a dead leaf

In the three runs that I traced, the receiver that fails the recovery test has a few senders left, and runs at a tenth to a third of its rate. In one, each sender gives it 0.06 of its ports, where an equal share is 0.067, and a window holds three or four of each one's stripes.
One stripe less is then below 85%. The steps take 1.008 of their ideal time. Sizes of at most 3, 1.5 and 1 times the backlog miss in 6, 6 and 9 of 16 seeds, so catching up sooner is no fix. Shorter stripes at low rates are untried.
