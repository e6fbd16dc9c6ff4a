# Entropy labels

## Problem

With `path_label = "entropy"`, 39 of 232 fabrics of the failover survey missed P3, and 24 did without a failure. The rule was REPS on whole
stripes: reuse a label if no member was marked. On 30 healthy one-peer fabrics it took 1.055 of ideal, random labels 1.057 and source
routes 1.009. So it did nothing: the members hash independently, and a label is good on eight planes only by chance. Every queue was a random walk.

Figures below are slowdowns, with retransmissions in parentheses. "Permutation" is `permutation.toml` (1,024 NICs); "groups of n" are randomly placed
all-to-alls. Most cells have one to three seeds, and one late retransmission moves the permutation by 0.06.

## First design: weighted sets

Commit 8e534fb has it. The [second design](#second-design-labels-that-acks-return) replaces the sets, and keeps the rest.

Each member has its own label, from a fixed set, and the ACK reports each member's arrival time. A label keeps its path, so each link's load is periodic
and a controller can make it equal. The header does not grow: labels are in the network header, and the times use the ACK's retired links, which entropy labels never had.

Each part alone, on the 30 fabrics, with 32 labels in each plane unless stated:

| Response to a label's excess delay | Slowdown |
| --- | ---: |
| Replace it with a small probability | 1.078 |
| Postpone its next use (proportional term, gain 0.7) | 1.080 |
| Postpone and replace | 1.040 |
| Postpone and lower its weight (integral term) | 1.028 |
| ... with a proportional gain of 1.2 | 1.024 |
| ... and 64 labels (chosen); 128 labels | 1.019; 1.025 |
| 64 labels with gains of 1.8 and 0.4, instead of 1.2 and 0.2 | 1.035 |

**Wrong guess: rare replacement converges by itself.** It is worse than random labels. Replacement integrates the delay, the queue integrates
the load, and two integrators oscillate. A fixed set also repeats its initial imbalance, which a random choice does not.

Replacing a trimmed label took 32 KiB buffers from 1.122 (1.6%) to 1.094 (0.7%): a full queue's delay hides its overload. With 20 us links,
64 labels gave 1.101 and a cycle of half a round trip 1.058. The cycle counts a link's packet times, not a NIC's share of the uplinks, which is
longer on an oversubscribed leaf: 60 slow 2:1 fabrics took 1.060 against 1.067, and a ring through a 4:1 leaf 1.052 against 1.098.
That ring's balanced queues still reached the uplink pacer's 10 packets on some seeds (715 to 734 us); with 14, where the buffer allows, it takes 708 to 714.

Tried for the tail of short writes and dropped (permutation of 16 MiB and 4 MiB: 1.064 and 1.40):

| Option | 16 MiB | 4 MiB | Elsewhere |
| --- | ---: | ---: | --- |
| The last round trip prefers labels with short delays | 1.105 | 1.37 | |
| More gain for a large excess | 1.071 | 1.37 | 400G: 1.058 against 1.034 |
| More integral gain for a label's first samples | 1.059 | 1.40 | Survey: 1.034 with and without |

## Many peers

With 511 peers there is neither state nor feedback for a set. One label in each plane still makes the load periodic.

| Labels in each plane | Groups of 128 | Groups of 512 |
| --- | ---: | ---: |
| REPS on stripes | 1.021 (0.27%) | 1.033 (1.67%) |
| Four, weighted | 1.022 (0.19%) | 1.033 (1.66%) |
| One, with no response to trims or delay | 1.069 (2.08%) | 1.057 (2.33%) |
| One, replaced when trimmed | 1.020 (0.16%) | 1.024 (1.04%) |
| ... and with a probability of excess delay / drain time | 1.053 (2.77%) | 1.087 (6.77%) |
| ... and with a probability of excess delay / stripe interval | 1.013 (0.02%) | 1.017 (0.52%) |

The last row oscillated in groups of 64 (0.95%, against REPS's 0.37%). Skipping a label once is the missing proportional term: 0.13%, and 1.019 in groups of 512.
The set's size must follow the connection's rate and not the NIC's peer count: with one label for the ring of `step.toml`, that took 1.085 instead of 1.044.

## A plane that has lost a spine

No choice of labels helps there. The sender idles the plane in proportion to its excess delay: 70 fabrics at 1:1 went from 3 misses and 1.036 to
1 and 1.030 (REPS on stripes: 9 and 1.050).

- **The reference is the mean of the other planes.** Their minimum is biased by noise: groups of 48 took 1.046 against 1.028. An absolute target of half
  a buffer shares well, but idles healthy fabrics: permutation 1.084 against 1.064.
- **Shares drifted apart over a millisecond,** down to 82%; the survey's 500 us hid it. The first guess was the senders' different standing queues. The larger
  cause was the receiver's `PlaneBalancer`, which integrated the marks of the queue that the sender needs. On 36 fabrics with 8 spines and twice the data:

  | Variant | Misses | Slowdown |
  | --- | ---: | ---: |
  | Both controllers | 9 | 1.052 |
  | The receiver ignores those marks | 5 | 1.047 |
  | ... and the other planes drain their standing queues | 5 | 1.042 |
  | ... and the reference has a floor | 3 | 1.042 |
  | ... and a higher gain on the slow average | 4 | 1.039 |

- **Without the marks, a slow port's queue stays full** and delays the last packets: 1.064 against 1.027. Avoiding that plane at the end of the backlog gives 1.017.
- **That rule first assumed the line rate.** Paced incast senders then always seemed to be finishing: up to 1.16. Beside a silently dead plane, which has no
  samples and so no delay, one incast took 14 times its ideal. The remaining time now uses the measured interval, more than 48 senders do not idle,
  and only planes with recent samples count. The last alone took an 8-to-1 incast with a dead plane from 1.036 to 1.007.

## A repaired link

After a silent outage no label hashes to the link. Random replacements needed 340 to 400 us to load it again, and lost a packet for each attempt while it was dead. Probing
the labels that it had lost takes 30 us, so the replacements were cut to a quarter. Probing after congestion losses too took an incast without trimming from 1.006 to 1.018.
Starting a replacement at half weight made the repair slower (5,624 against 5,565 us), probably because it was then the next to be replaced.

## Result of the first design

On seeds that were not used for tuning, against commit b87fc39. The later binary also has the new uplink pacer and fair share. Survey: the first 300 entropy fabrics from seed 500001.

| Fabric | Peers | Runs | Misses before | After | Slowdown before | After |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 1:1 | 1 | 131 | 9 | 0 | 1.041 | 1.023 |
| 1:1 | 7 | 77 | 15 | 10 | 1.046 | 1.036 |
| 2:1 | 1 | 61 | 16 | 3 | 1.079 | 1.051 |
| 2:1 | 7 | 31 | 15 | 12 | 1.063 | 1.036 |

| Scenario, seeds 21 to 23 | Before | After |
| --- | ---: | ---: |
| `permutation.toml` | 1.139 (0.44%) | 1.063 (0.03%) |
| ... with 4 MiB | 1.329 | 1.415 |
| ... with 1 MiB | 1.467 | 1.455 |
| `step.toml` | 1.057 (1.83%) | 1.034 (0.60%) |
| The five `failover-*.toml` | 1.030 to 1.049 | 1.010 to 1.014 |

## Weak in the first design

- **The labels alone do not help P3 at 2:1.** With the earlier pacer, 80 such fabrics had 17 misses against 15, though the slowdown fell from 1.088 to 1.070.
- **All-to-alls.** Six of the ten misses at 1:1 follow a dead leaf, which source routes miss too. At 2:1, eight of twelve have 50G links, where a window holds few packets.
- **Writes of two cycles or less** end before the weights converge, and the second cycle repeats the first one's imbalance.
- **A lossy link is never retired.** `gray-ring.toml` loses 0.61 of the packets that random labels lose (before: 0.99).
- **Random labels for short backlogs are no remedy.** On 300 healthy runs of 25 to 80 us, REPS on stripes took 1.183, the sets 1.178, and random labels below two or four cycles 1.180 and 1.181.

## Second design: labels that ACKs return

With one peer and 2:1 leaves, 31 of the survey's 169 such fabrics (seeds 1 to 1,499) missed P3. Plots of every packet's delay, coloured by its spine, showed three causes:

1. **The weights converged in five cycles or more,** which is 400 us at 50G. Until then the spines' delays differed by up to 35 packet times,
   and a sender with an even rate delivered 8 to 20 packets in windows that should have 15.
2. **Two controllers acted on a plane that had lost a link.** One idled it, and the other moved its load. They oscillated, and a NIC's total rate had no lower bound.
3. **ACKs had random labels.** A silently dead spine, one of eight, took an eighth of them for as long as it was down.

Now a packet takes a label from a queue, and its ACK returns it, sorted by arrival time. That is a window for each link: the queue is the link's label count less
its bandwidth-delay product. Replacing labels is then the only integrator, so it can have a high gain. Unlike REPS, the labels are kept for each plane, and
a slow one is replaced by a copy of a fast one, in proportion to its excess delay.

The tuning sets are the survey's fabrics of that class with at most 400 Gbit/s a NIC. "Worst" is the mean of each fabric's worst window, over its surviving capacity.
Three misses in 86, or five in 285, are noise. Each row of the first table adds to the one above, on 86 fabrics:

| Step | Misses | Worst | Slowdown |
| --- | ---: | ---: | ---: |
| Weighted sets | 27 | 0.903 | 1.050 |
| Queues, first constants | 27 | 0.888 | 1.050 |
| A label waits for the ACKs' hold time, fewer are dropped or copied, and idling is capped at one link | 23 | 0.903 | 1.046 |
| One ACK label for a connection, redrawn after a loss or query | 24 | 0.905 | 1.046 |
| No idling; the pacer's floor falls by up to one link instead | 19 | 0.909 | 1.049 |
| A target delay of 7 to 9 packets, not 10 to 14 | 18 | 0.917 | 1.053 |
| Slow labels are also postponed | 16 | 0.923 | 1.051 |

An evolution strategy over 28 constants (7,500 runs) then favoured one copy for each sample and a target of six packets. The target is 7 to 10, which on 161 fabrics
had 19 misses and took 1.052; 6 to 7 had 21 and 1.055, and 10 to 14 had 23 and 1.050.

On healthy permutations of 256 NICs, three seeds, with the early constants:

| Variant | 2 MiB | 4 MiB | 8 MiB without trimming | 32 MiB over 20 us links (128 NICs) |
| --- | ---: | ---: | ---: | ---: |
| Weighted sets | 1.438 | 1.395 | 1.396 | 1.133 |
| Queues | 1.382 | 1.215 | 1.115 | 1.020 |
| ... with random replacements, not copies | 1.419 | 1.336 | 1.419 | 1.123 |
| ... without the wait for the hold time | 1.461 | 1.281 | 1.235 | 1.019 |

### What failed

- **Tuning the sets.** Cycles of 16 and 32 packet times had 30 and 26 misses in 86, and half the proportional gain 27. A target of six packets had 22, at a slowdown of 1.064.
- **Wrong guess: the replacement gain made the first queues oscillate.** A gain of 0 changed nothing. Counters showed that 14% of the packets took a new label, because their
  predecessors' ACKs were lost. That is how cause 3 was found.
- **One ACK label for a connection** sometimes stayed on the dead spine and lost half the ACKs. A queue of ACK labels has 19 misses in 161, against 23 with random ones.
- **Sending slow labels early,** so that the arrivals are even: 29 and 35 misses in 144 with half and all of the predicted excess, against 29. Alternating slow and fast labels: 35 to 36.
  Both disturb the order that keeps the queues steady.
- **Carrying a label's waiting time into its next use:** 19 misses in 161 against 17. Making the receiver ignore trims in its comparison of planes: also 19 against 17.
- **A floor that persistent drops lower further.** With 4 of 16 spines dead and no trimming, retransmissions fell from 17% to 9%. But 13 of 598 mixed oversubscribed scenarios were then over 10%
  slower than with the sets, against 3.
- **Dropping labels that waited for 16 packets** also dropped them between the rounds of a ring. 45 such oversubscribed scenarios took 1.252, against 1.230 with 64 packets and 1.269 with the sets.
- **Copying only labels below 0.7 of the mean delay** took a skewed all-to-all from 1.084 to 1.040 (sets: 1.036), but the 2 MiB permutation from 1.34 to 1.42.
- **Identifying a label's spine from bursts of probes** was not built. It needs timestamps that are exact to a header time, and more probes than spines for each peer and plane.

The faster mean delay exposed a flaw in the rule that avoids a slow plane at the end of a write: paced senders of partial stripes underestimate their remaining time. An uneven
incast without trimming took 1.36 instead of 1.15. The rule now needs an excess above the drain time, and that incast takes 1.11. The random replacements in idle slots are gone;
the tests of a repaired spine pass without them.

### Result

Commit 1521c87 against 8e534fb, on seeds that were not used for tuning. The later commit also has other changes, among them the division of a leaf's links by backlog.

| Scenarios | Before | After |
| --- | ---: | ---: |
| Misses of P3 with one peer at 2:1, 320 fabrics from seed 700001 | 48 | 26 |
| ... their mean slowdown | 1.050 | 1.049 |
| Misses in 319 entropy fabrics from seed 710001: 1:1 with 1 and 7 peers, 2:1 with 1 and 7 | 0, 4, 9, 9 | 0, 4, 3, 11 |
| Permutation of 256 NICs, six seeds: 1, 2, 4 and 16 MiB | 1.45, 1.41, 1.41, 1.063 | 1.44, 1.36, 1.21, 1.052 |
| ... 8 MiB without trimming | 1.35 | 1.12 |
| ... 32 MiB over 20 us links (128 NICs) | 1.137 | 1.020 |
| All-to-alls in groups of 4 to 64 | 1.026 to 1.052 | 1.023 to 1.051 |
| 605 mixed scenarios at 1:1; 15 are over 10% faster, and one slower (1.46 to 1.69) | 1.097 | 1.087 |
| 395 mixed oversubscribed scenarios; 28 and none | 1.110 | 1.094 |

## Still weak

- **P3 in windows of few packets.** Of 35 misses in 285 tuning fabrics (70 with the sets), 33 expect at most 53 packets in a window, and 26 at most 30.
  A jitter of two packet times is enough there.
- **Wrong guess: source routes nearly always pass there.** The survey draws different fabrics for them. On the same 285 they miss 29.
- **A write of one round trip** gets no feedback, and takes as long as with random labels.
- **Copies reduce the paths in use:** 173 of 256 in 30 us of a long write, against 222. A skewed all-to-all went from 1.04 to 1.07.
- **Several dead spines at 2:1** leave the floor above the capacity. With 4 of 16 and no trimming, 17% of the packets are repeated, against 10% with idling, in about the same time.
- **The simulator still takes 1.6 times as long** on `step.toml` as with source routes, although a label now takes nearly constant time, single labels need no random draw for each member,
  and their state is prefetched. In a profile the label code is about a third of the difference, and the rest is spread over every stage.

## Very long writes

An independent check ran a permutation of 700 MB on 16 two-plane NICs beside a dead spine. Single senders stayed at 0.99 of the line rate for milliseconds while the others had 0.91,
and four of 48,000 windows missed P3. Probably such a sender's labels have converged on a spine of its own. With 350 MB and eight seeds, the first design took 1.010 of ideal and the second 1.022. A random label
for one packet in 1,024 or 256 gave 1.018 and 1.016. That is not adopted: each such packet can hit the dead spine, and the gap remains.
