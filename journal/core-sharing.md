# Sharing and choosing the cores

## Problem

With cores at 4:1, a random ring retransmitted 58% of its packets and an all-to-all 88%; with four pods, 137% and 178%. Only the receivers' feedback loops slowed the senders, by about 6% a round trip.
A write that is shorter than a round trip meets no grant at all, so the limit has to come from inside the source pod, whose round trip is 9 us whatever the distance.

Figures are the step over its ideal time and the retransmitted share, at core links of 5 and 25 us, on 64 to 128 NICs unless noted.

## Decision

[A tree of arbiters](../docs/pods.md) and a token bucket for each destination pod. The `LeafArbiter` and the `UplinkPacer` were not reused: they turn off trains and ordered exchanges, stall the whole NIC,
and one NIC cannot take the reports of 131,072.

| Job | Before | After |
| --- | --- | --- |
| Random ring | 1.080, 60%; 1.109, 57% | 1.028, 0%; 1.025, 0% |
| The same on four pods | 1.100, 137%; 1.129, 134% | 1.027, 0%; 1.025, 0% |
| All-to-all | 1.078, 88%; 1.192, 60% | 1.017, 0.3%; 1.017, 0% |
| Random all-reduce of 64 MiB | 1.035, 0.1%; 1.027, 0.1% | 1.046, 0%; 1.019, 0% |
| The same on four pods | 1.304, 6.2%; 1.075, 0.3% | 1.076, 0%; 1.077, 0% |
| Of 32 MiB, 16 hosts of 8 NICs | 1.382, 12%; 1.441, 2.8% | 1.049, 0.1%; 1.219, 0.1% |
| Three pods into one, 4 MiB a NIC | 1.069, 238%; 1.208, 219% | 1.017, 21%; 1.056, 52% |
| campus.toml, 512 hosts | 1.062, 1.2% | 1.063, 0.2% |

## Each choice by itself

| Choice | Options |
| --- | --- |
| The bucket's credit, in drain times; random all-reduce at 5 us | 0.25: 1.213. 0.5: 1.153. 1: 1.109, all at a load of 0.96. At 0.985, 1: 1.067, and 2: 1.039, with 0.8% trims in an all-to-all. 1.25 gains 1 to 3% over 1 on four pods, for 0.3% |
| The load | 0.96 costs a ring 2.5% against 0.985. The formula lowers it only for over a thousand senders, whose arrivals are random |
| Extrapolating a new peak of senders | 4,096 NICs with 20 us of jitter: 2.6% trims without, 0.13% with. Extrapolating every rise cost all-reduces up to 4% |
| Weights | Posted sizes: 1.182 for a four-pod all-to-all on typical hardware. The current backlog: 1.085, but 1.19 instead of 1.06 for the all-reduce. The interval's largest backlog: 1.084 and 1.04 |
| Timers and window inside a pod | A 31-to-1 incast inside a pod, beside 50 km: 1.593 before and with the timers alone; 1.034 with the pacer and the receiver's loop too |
| The core in the label | One plane, 2 spines, 8 cores, one dead: 1.155 before, under 1.10 after |

## Failed

- **Limiting a pod's incoming links through the receivers' grants.** It worked for long writes (10% trims instead of 31%), but a connection of an all-to-all gets one grant in a round of 130 us.
  Once a cap had been applied, the order broke and the overloads sustained themselves: 1.29 to 1.47 instead of 1.04. Without caps for such connections, three pods into one kept 195% trims.
  Buckets for each destination pod, with a limit from arbiter to arbiter, give 6% there.
- **A new spine offset in each cycle**, as beside oversubscribed uplinks. campus.toml at 512 hosts took 1.179: the core links need each NIC's exact period.
- **A random first spine.** With that period, 1.41 and 7% trims, against 1.05 from the port's own offset. The likely cause is that NICs in step overflow every spine in turn, and the same ones lose.
  A trim now moves its NIC to a random phase. That showed no gain of its own with the even offsets.
- **Counting a flow as limited only if it used most of its share.** Flows that had just been raised looked content, and the level overshot: 1.2% trims instead of none.
- **Less credit for lasting flows, and a damped level.** No gain, once the period was exact.
- **Far peers first.** More turns for a write to another pod took a ring beside an all-to-all from 1.034 to 1.014 at 5 us, but its grant held it at 25 us (1.151 against 1.159).
  Advertising a higher weight too caused trims, each of which costs a round trip: 1.156, and 2.08 instead of 1.66 at 125 us.

## Bugs that only uneven delays showed

- A leaf's two sums arrived in the reverse order, and a late reply cleared the flag of a newer report. Three of 18 senders were missing for 40 us.
- A level was applied to a weight that had grown twentyfold since its report: 8% trims. A reply now echoes the weight.
- A stripe that was charged at a tiny share kept its debt when the share rose: 2.05 of ideal.

## The arbiters' ports

campus.toml at full size took 1.150 of its ideal time, with a p99 below it. Every late write was from or to the first NIC of a pod. The interval allowed the reports 1/16 of its ports, in a job whose ports are the bottleneck.
The same load on the leaves' arbiters, 2.7% with 256 NICs, explains the 1.026 at 2,048 hosts.

The cores of that job are a third full, so the reports change nothing. A flow below the share that every NIC could have now reserves 7/8 of that share, and stays silent until the next refresh or an unsolicited cut.
Sums also wait for twice the time that one round of reports takes. On 2,048 NICs in leaves of 256, without faults, the step fell from 1.023 to 1.010. With the refresh forced to 32 intervals, 120 small random jobs kept their mean (0.994) and their worst.

At full size, with the far peers' weight too, the step now takes 6,325 us, or 1.008.

Not chosen: reporting the measured rate instead of a reservation, since a stale rate hides an overload; a longer interval for all, which slows jobs that the cores bound; and rotating the role, which brings a dead host back into it.

## Far peers first

A far write that ends with the near ones completes a round trip after them. The step over its ideal time for a ring beside an all-to-all, at core links of 5, 25 and 125 us:

| Weight of the far write, at both ends | 5 | 25 | 125 | campus.toml, 2,048 NICs |
| --- | ---: | ---: | ---: | ---: |
| 1 | 1.034 | 1.138 | 1.659 | 1.016 |
| 2 | 1.019 | 1.030 | 1.903 | |
| 1.3, and its share is not released early | 1.016 | 1.092 | 1.996 | |
| ... and the receiver's loop keeps the pod's round trip beside few far bytes | 1.013 | 1.017 | 1.475 | 1.032 |
| What ends it two round trips early, at most 1.35; no early release (chosen) | 1.008 | 1.065 | 1.659 | |

The earlier attempt probably failed because the far write released its share one of its own round trips early, and the near senders took it within one of theirs.
On 46 random jobs of that kind the chosen weight takes 0.933 of the earlier time (worst 1.05), and 0.951 (1.16) with the early release. The faster loop changed nothing there, and cost one incast 43%, so it is removed.
On 100 later jobs of six kinds across pods, all of these changes together take 0.943 of the earlier time, and 1.03 at worst.
A constant weight, which also turned off the ring's catching up, gave campus.toml eight times the trims.

## Tight all-reduces

16 hosts of 8 NICs at 25 us take 1.226 of the ideal time: the chain needs 1,856 us, and the cores 1,627. A fluid model of that ring, in which the cores are shared equally with no delay and no queue, takes 2,053 us, or 1.106.
No sharing of rates therefore reaches 1.10. Serving whole writes at the line rate, oldest round first, takes 1.054 in the model. That needs a slot for each write from one arbiter of the pod, and is not built.
A bucket of 2, 3 or 5 drain times gives 1.140, 1.333 and 1.568. Two drain times cost 17 random all-reduces 2% on average and 21% at worst, so the credit stays at 1.25.

## Promise 3

`survey_pod_failover.py` breaks P3 in 16 of 120 runs. Without a control run, all 16 read as inconclusive. Twelve are all-to-alls, most with their lowest pace in the step's last part, and six of those take over a millisecond to "recover" without any fault too.
The four rings have four pods at 4:1. No cause was traced.

## Not done

- The first round trip of an overload from several pods is trimmed: 39% and more at 50 km.
- An all-to-all's far stripes reach a receiver at random times, so a window of 100 packets varies by 30%. That is most of P3's misses with pods.
- Each NIC finds a dead core by two losses of its own. The arbiters could share that.
- A 512-to-1 incast at 50 km stalls some connections for 1.5 ms, three round trips. P4's limit is therefore at least four round trips.
- Two-tier runs execute 1.1% more instructions.
