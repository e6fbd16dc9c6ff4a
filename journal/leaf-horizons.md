# Uneven traffic on oversubscribed leaves

Superseded: the arbiter now returns rates ([leaf-arbiter.md](leaf-arbiter.md)).

## Problem

`moe.toml` met its target of 1.08 on the table's seeds, but 3 of the 24 seeds from 31 missed it, at up to 1.099. In 48 variations of it
(2:1, 4:1 and 4:3 leaves, 50G to 200G, groups of 8 to 32, skews of 0.1 to 0.4, a quarter without trimming) the mean was 1.123 and the worst 1.27. Goodput by NIC showed two causes:

- The hottest receiver of a busy leaf got 65 to 70% of its line rate for the first third of the step, and then finished alone. The leaf was full, but its cold NICs took too much.
- The sender with the most bytes got little more than an equal share of its uplinks.

The fluid optimum is known: each connection sends its backlog over T, the longest time that any link group on its path needs for all its backlogs.
A NIC knows that time for its own ports, but not for its leaf.

## Tuning the feedback does not solve it

Mean of eight hard seeds of `moe.toml`, and of 48 variations of which a sixth were not oversubscribed:

| Change | `moe.toml` | Variations |
| --- | ---: | ---: |
| None | 1.067 | 1.096 |
| A first window of up to 1.5 fair shares | 1.067 | |
| Twice the window's gain | 1.046 | 1.096 |
| Four times | 1.093 | 1.113 |
| Three times, and an increase that grows with the load to the power 1.5 | 1.046 | 1.120 |
| The first window from the paced rate, and held near it | | 1.084 |
| No limit on the response to trims | | 1.103 |
| The pacer's floor and target from the weight ratio, in both directions | | 1.099 |

Twice the gain would have passed the table's row, and gained nothing elsewhere.

## An oracle first

A throwaway version paced each connection by the exact sums of every leaf, read from global variables. It reached only 1.07, which almost ended the idea.
The windows were the cause: they still bound the hot receivers by their old rule. Without them `moe.toml` took 1.025.

## Decision: an arbiter adds up the leaf's backlogs

Each active NIC reports four backlogs once a round trip, and gets the leaf's two horizons back. The variations here are all oversubscribed.

| Design | `moe.toml` | Variations |
| --- | ---: | ---: |
| Before | 1.067 | 1.123 |
| The reply is the NIC's share | 4.4 | 15.5 |
| The reply is the horizon; a new window mode sends at exactly the share | 1.020 | 1.047 |
| ... without the sender's side | | 1.072 |
| The existing window, with a purely proportional fair share | 1.025 | 1.047 |
| The existing window and fair share, scaled by the leaf's share (chosen) | 1.030 | 1.048 |
| ... with reports half as often (of the row before) | | 1.050 |

A share goes stale at once when a backlog grows from nothing, and a window of almost zero then gets no ACK to correct it. A deadline stays valid.
The new window mode is 1% better on `moe.toml`, but it has no response to a fault, and short writes lose their third of an equal share.
The chosen design adds no field to the ACK, and replaces the pacer's factor for a large backlog.

On seeds that were not used for tuning, and with the later changes of the pacer: `moe.toml` went from a mean of 1.043 and a worst of 1.086 to 1.017 and 1.041 (32 seeds),
and the variations from 1.126 and 1.27 to 1.047 and 1.11. With up to four random faults of any kind, 120 short runs went from a mean of 1.203 to 1.132.

## Equal traffic keeps equal shares

| Horizons apply | Oversubscribed fabrics of the traffic survey | Misses of P3 in 237 | Their slowdown |
| --- | ---: | ---: | ---: |
| Never | | 27 | 1.044 |
| Always | 1.032 | 50 | 1.034 |
| To senders whose own connections differ | 1.037 | 26 | 1.045 |
| To leaves whose NICs' peak backlogs differ (chosen) | 1.038 | 28 | 1.045 |

Always is fastest, also after a failure, because NICs yield to the ones that it has delayed. But P3 judges each NIC against an equal share, and the promise comes first.
The rule by sender needs a flag in every data packet, and misses NICs that have one peer each.

## Wrong guess: senders on the receiver's leaf need no scaling

They do not use its fabric links. But an independent check ran a 512-to-1 incast beside an uneven permutation at 4:1. The remote windows grew to several times their small shares, and the resulting trims
pushed a local window to its floor, where it waited 1.2 ms for its next packet. Mean and worst of 32 seeds: 1.08 and 1.16 before, 1.16 and 1.72 unscaled, 1.11 and 1.17 scaled.

Letting a drop cancel a raised share without trimming, as the earlier backlog factor did, changed nothing on the variations.

## Still weak

- Writes finish together, so short ones finish later: on uneven traffic the mean write takes 13 to 28% longer, and the step 7% less.
- Steps of under 20 round trips take up to 1.14.
- The arbiter assumes that all links of its leaf work. The windows and the pacer correct the rest.
- While the arbiter's host is down, the leaf has equal shares.
