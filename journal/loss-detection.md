# Loss detection

## Problem

Nearly every packet arrives out of order, so a sequence gap says nothing. The only hard bound is a
round trip plus three full queues, 44 us on the default fabric. A link that dies in the last 40 us of a
16 MiB permutation then costs 45 us, and `gray-ring.toml` needs repairs within 30 us.

## Decision

Four signals, earliest first: NACKs, the siblings of a stripe, a query, the deadline
([loss-recovery.md](../docs/loss-recovery.md)). Each row removes one from the final design; seed 1, slowest write
in us.

| Scenario | All | No siblings | No queries |
| --- | ---: | ---: | ---: |
| Permutation, link down at 165 us | 195.3 | 223.7 | |
| Permutation, link down at 50 us (packets lost) | 183.6 (124) | 183.6 (297) | 183.6 (124) |
| Permutation, plane down (packets lost) | 201.4 (54,066) | 202.7 (137,217) | 201.5 (54,066) |
| `gray-ring.toml` (longest gap) | 1,071 (17) | 1,083 (42) | |
| `step.toml` (spurious repeats) | 1,630.7 (1,872) | 1,619.7 (0) | 1,655.7 (9,007) |

Siblings are not a gain everywhere: `step.toml` was 11 us faster without them on this seed, at 43% more
lost packets. They stay for the tail of short writes.

## Options and wrong guesses

- **A probe on the same route in the data class**, as proof by FIFO order. Not built: it proves a loss
  only on a link that still works, so a dead link would wait for the deadline anyway.
- **Repeating the last few ACKs in each ACK.** Not built: with 511 peers the next ACK of a connection
  comes 190 us later. A query costs a round trip and works for every traffic pattern.
- **Blaming a path as soon as a sibling timer fires** was wrong. After a plane failure `step.toml` ran at
  96% instead of 99% until its end, and took 1.056 to 1.077 of the ideal time. The first guess was the
  accounting of seven-member stripes; fixing that removed the trims but not the 3%. The second was
  members that were merely late; withdrawing those changed nothing either. A dump of one NIC's route
  table showed healthy links in planes 0 and 7 retired as lossy. The cause: a stripe was acknowledged in
  two parts, the second part died on the failing plane, and its members looked lost. A loss is now
  reported only two round trips later, and a query sent with the retransmission withdraws it if the
  members were placed. Result: 1.036 to 1.042.
- **A speculative repeat of the tail**, two ACK delays after the siblings, for a NIC that has nothing else
  to send and knows of a fault. `step.toml`, three seeds: 1,634, 1,653, 1,641 us with it and 1,638, 1,649,
  1,641 without, at over 100,000 spurious repeats instead of 3,500. Removed.
- **Unbounded queries** can cause a collapse, because control packets have priority. With NSCC, a 1 MiB
  incast took 68,000 us at 700 repeats a packet: replies filled the receiver's link and starved the
  trimmed headers. No query is sent to an overloaded receiver (5,582 us, 2.0 repeats), and stalled
  connections get one a round trip.

## Silent peers

The first version probed a silent peer and resumed on any answer. The fault campaign found four ways
for that to loop: the repeat went to the same dead plane every time; the only surviving route was slower
than the deadline; the cycle locked on to a flapping link; a peer answered while no data could pass.
The answer's route now carries the data, its round trip stretches the deadline, intervals are random,
and backoff follows the time without progress, not the time without an answer.

## The ACK delay

With a fixed 1.9 us, the main job sent 0.30 control packets for each data packet, against 0.125 for one ACK a stripe: the planes'
queues drift apart, and most stripes took two ACKs. The receiver now adds a quarter of the delay whenever a member comes after its
stripe's ACK, and takes off 1/32 of that otherwise. A lost member never comes, so faults do not lengthen it. `step.toml`, seed 1:

| Extra delay, at most | Control packets | Spurious repeats | Slowest write, us |
| --- | ---: | ---: | ---: |
| None | 0.246 | 1,877 | 1,633 |
| Half a queue | 0.152 | 459 | 1,613 |
| A queue (chosen) | 0.150 | 389 | 1,616 |
| Two queues | 0.150 | 375 | 1,617 |

The sender must then learn the skew from the hold times of complete stripes; without that, 580 repeats are spurious. A paused
receiver once made that hold time 7 ms and the deadline longer than the timeout (campaign seed 50090679), so it counts up to the longest ACK delay.

## The last packets

A packet with no sibling waits for the deadline, and at the end of a step that is the slowest write. The earlier speculative
repeat fired two ACK delays after the siblings. This one fires only when a stripe is overdue, the NIC has nothing else to send and
it knows of a fault. All-to-all with many gray links: 1.075 to 1.036; 2% loss on a whole plane: 1.080 to 1.046, and 1.069 to 1.047
for a ring. Taking a peer's dead port as evidence too changed nothing.

Without trimming, connections stalled at the end of the sequence range after three losses of one packet; the range now covers
four deadlines (5 misses of P3 in 41 fabrics became 2). Steering the repeat away from the plane that lost it gained nothing.

Repeating with the second query, even with no known fault, took the mean slowdown of random fabrics without trimming from 1.076 to 1.073,
with no healthy run above 0.01% of spurious repeats.

## A slow link

A link at a quarter of its rate was never retired behind deep buffers. Each late member raised the peak skew, the next timer waited twice
as long, and the queue grew to 84 us, which the last packets then paid: 1.63 of ideal on a 400G all-to-all. A sample above half a queue now
raises the peak by 5% at most, which outruns its decay only if a whole plane is late: 1.32. Over random fabrics with a degraded link or switch
the mean went from 1.087 to 1.083.

A plane whose delay exceeds the loss deadline was treated as dead, until the work in [delayed-planes.md](delayed-planes.md): 1.25 of ideal with one of four planes 40 us late, and 2.0 with one of two.
Using it well needs a deadline for each plane, a window that leaves its packets out, a longer sequence range, and a rule that leaves it before a write's end.
Without that rule, a plane that is 80 us late each way would take a 500 us write to 1.32, against 1.35 with the plane dead. A short version restored the plane on a slow
probe reply, and raised the deadline, if the window and the backlog promised a gain. Over 195 runs with a delay fault it took the mean from 1.132 to 1.128, and that of whole planes
stayed at 1.31, so it was not kept.

## A repaired plane

When a leaf returned after 1 ms, its receivers in a 512-member all-to-all fell to 80% and in some runs never recovered: up to 1.12 of ideal. The first guess
was a backlog of circulating repeats, and three ways to charge repeats to their connection were built for it
([congestion-control.md](congestion-control.md)). One hid the symptom. Counting stripes by size and plane in 10 us bins then showed thousands of repeats
of packets that had not been lost. The repaired plane had empty queues beside full ones, so its member arrived 10 to 20 us early, and its seven siblings were declared lost.

One fault takes one member. Siblings are now evidence only if at least half of the stripe has arrived. On an 8,192-NIC copy, spurious repeats fell from
10,508 to 2,679, and the leaf's goodput after the repair rose from 84% to 96%. The mean of 800 random fabrics stayed at 1.067.

## Data as a probe

The fuzzer's seed 5288196 has one plane that is up for 53 us in every 141, and a round trip of 40 us. Data followed each probe's reply, at least 40 us into
the up time, and needed 20 us more. So 516 of 576 writes timed out on a path that works a third of the time. One probe in four is now the data itself, and all succeed.

That has a cost. In seed 6153173 the link is up for less than a data packet's round trip. Its writes used to time out; now data arrives by luck, a query sometimes reports it, and the
run crawls past the fuzzer's time limit. Sending at the link signal would not help, since the query that reports progress would then always fall in the down time.

## Up times below a round trip

Seed 6153173 had two causes. Data that was placed went unreported, since its ACK always met the down time. And the backoff is geometric:
if one probe in 25 is answered, a stall grows by (9/8)^25 = 19 before the first answer, and its mean is bounded only by the cap on the interval.
The connection advanced about once a timeout.

The sweep took 862 of the fuzzer's scenarios, and flapped every plane or one NIC for ever: up for 1/8 to 3 round trips, and for 1/8 to 5/8 of the
period. By a rough model of the phases, about 390 of them let no data or no probe through. "Crawls" have a write that took over a tenth of the fuzzer's limit for a step.
The time is the geometric mean of the slowest write, over the runs that have no error in any row.

| Change | Runs with an error | Crawls | Time |
| --- | ---: | ---: | ---: |
| None | 427 | 37 | 1 |
| The probe reply carries the cumulative sequence | 393 | 26 | 0.79 |
| ... and the end of a stall grants 255 probes without backoff | 384 | 12 | 0.64 |
| ... of which a quarter are data (chosen) | 379 | 7 | 0.62 |
| The same with 128 probes | 382 | 9 | 0.62 |
| The same with half of them data | 383 | 9 | 0.56 |
| In place of the grant, each stall that ends halves the growth of the backoff, four times at most | 383 | 8 | 0.63 |

The last has no natural expiry: a peer that died long after a flap would be sent a window of data every few round trips. A query with
each probe was not built: it doubles the control packets, and without trimming the receiver counts its missing stripe as congestion. None of the rows changed
4,000 scenarios with a link at 1/8 to 1/16 of its rate, for which the backoff exists (0.998). The minimized seed now ends in 270 ms with every write
placed; it had not ended in 5.7 s.

Mistake: the grant first applied on host networks too, where a data probe after a pause delayed a 5 s timeout by over 100 ms.

## Drops of an incast

Without trimming, incasts of 200 to 400 us behind deep buffers took 1.2 to 1.4 of the ideal time. The first round trip's packets are dropped, no query goes to an overloaded
receiver, and its queue is empty two drain times before the loss deadline. The figures are geometric means of the slowdown on random fabrics, three quarters of them with one fault.

| A stripe is lost early, after a round trip and one drain time | 84 incasts | 318 runs of all patterns |
| --- | ---: | ---: |
| Never | 1.149 | 1.093 |
| If the receiver is overloaded or a sibling met a full queue (chosen) | 1.097 | 1.079 |
| ... or several members are missing | 1.101 | 1.080 |
| Always | 1.102 | 1.081 |

On 126 incasts, half a drain time gave 1.109, one 1.108, and one and a half 1.113. Declaring the loss at the first query gained 0.002, with a tenth more spurious repeats. With trimming the rule
gained nothing (1.075 to 1.074), and is off. On 190 new incasts the final code, with the changes in [path-health.md](path-health.md), went from 1.165 to 1.131; its worst
run, behind a leaf with 40 us of extra delay, went from 1.37 to 1.80.

An overdue stripe used to have two queries and then its deadline. It is now reassessed once a round trip, since the overload report, or the end of the NIC's other traffic, may come later. Rings and permutations
with a lossy link or switch went from 1.073 to 1.064.

These gained too little to keep:

- Early repeats for two or four deadlines without progress, in place of one: 1.095 either way.
- Repeating on another plane than the one that lost the packet: 1.076 to 1.073 with a lossy link, but 1.095 to 1.097 on incasts, and nothing over all faults.
- A sequence range of four deadlines with trimming too: no change.

## Probes that starve an incast

A 24-to-1 incast on one plane at 1/15 of its rate, without trimming, failed 52 of 228 writes. The trace showed probes answered and every data packet dropped.
The probe interval was capped at 1/128 of the timeout, for lossy paths, and at that interval the probes alone were four times the receiver's link rate.
A peer that has just answered does not need the cap, so an answer now suspends the probes. The last column is the flap sweep above.

| Suspension | After a stall of | Slowest write, six seeds, us | Time on flapping links |
| --- | --- | ---: | ---: |
| None | | Timeout | 1 |
| An eighth of the stall, up to 1/16 of the timeout | Any length | 755 to 872 | |
| ... up to 1/8 | Any length | 750 to 880 | 1.045 |
| ... up to 1/8 | Half a timeout | 778 to 892 | 1.011 |
| 1/8 of the timeout (chosen) | A timeout | 868 to 1,008 | 1.000 |

## A data probe that is never sent

One of 10,000 new scenarios with slow planes timed out after 740 us without a probe. The first guess was a loss deadline above the timeout; capping the peak
round trip at a quarter of the timeout left the failure at the same nanosecond, and was not kept. The cause: a probe had been replaced by data, which stops the probe
timer, and that data waited for its turn at a busy NIC. The timer now fires again after a loss deadline, and probing resumes if nothing is in flight.
All 10,000 pass, and the flap sweep's time is 0.997 with every change.

## Queries of short writes

In `survey_traffic.py` seed 1205, 120 senders each lose up to 256 one-packet stripes, and each stripe cost four query packets. They filled the receiver's
ports, which delivered nothing for 70 us. The bound counts a connection's queries since its peer's last answer. Slowdowns:

| Bound | Seed 1205 | Seed 860 | 200 random fabrics, most with a fault | Worst ratio among those |
| --- | ---: | ---: | ---: | ---: |
| None | 1.64 to 1.74 | 1.43 to 1.51 | 1.0585 | |
| 3, all stripes | 1.04 to 1.07 | 1.03 to 1.07 | 1.0577 | 1.11 |
| 3, short stripes | | | 1.0585 | 1.03 |
| 7, short stripes | 1.03 to 1.12 | 1.03 to 1.06 | 1.0585 | 1.04 |
| 4, short stripes (chosen) | 1.04 | 1.04 | | |

In the middle rows an answer lowered the count by one; resetting it gave the same times. Seed 1205 now sends 35,698 control packets, not 314,430.
On 400 new seeds of the traffic survey the mean stayed at 1.036; one run was over 5% faster, and two were 5 to 6% slower.

## A control buffer of one header

A busy port then passes one control packet for each data packet. With `nscc` on one plane at 1/16 of its rate, 69% of the control packets were dropped and
19 to 40 of 672 writes timed out, over six seeds. The first guess was that the probes cause this collapse, but fewer probes fail more writes.

| Option | Failed writes |
| --- | ---: |
| At most 64, 16 or 4 probes in a timeout | 23 to 31, 47 to 80, 170 to 202 |
| No data probes after an eighth of the timeout | 42 to 68 |
| Probes continue beside a data probe in flight | 103 to 139 |
| A quarter, a half or all of any silent connection's probes are data | 8 to 18, 3 to 8, 0 to 2 |

Data needs only its ACK to survive. But that does not generalize: on 5,000 scenarios with slow links, this buffer and a timeout of 100 loaded round trips, data
probes took the violations from 15 to 16, and they were not kept. Where the data buffer holds one or two packets, the data is dropped too. With a control buffer of
four headers the same scenarios have no violation.

All of those assumed random loss. A log of every packet in a three-NIC case showed a lockout instead. Control packets catch up with the data packet ahead of them at each
store-and-forward hop, and only the first fits in the buffer. That was always a healthy connection's ACK, so no number of probes helps while data flows. Hence the pauses.

The 79 violating scenarios among 30,000, with four seeds each. Pauses are unconditional in this table:

| Option | Violations of 316 |
| --- | ---: |
| None | 265 |
| 16 timeouts without progress, as without trimming (in all later rows) | 262 |
| Four pauses a timeout, for a quarter or half of the time | 94, 32 |
| Eight pauses, for a quarter | 147 |
| No data probe in the second half of a silence (in all later rows) | 246 |
| Four pauses, for a quarter or half of the time | 34, 4 |
| The latter with 2 timeouts without progress, and no data probe after the first quarter | 39 |
| Two pauses, for a quarter, and no data probe after the first quarter | 4 |

A pause must outlast the slow queues, so few long ones beat many short ones. Most failures that remained with pauses had sent only 5 to 12 probes in their timeout: each data probe stops the probes for a stretched deadline.

The final rules, with one part removed, on 78 of those scenarios with ten seeds each:

| Variant | Violations of 780 |
| --- | ---: |
| Final | 1 |
| No pauses | 593 |
| Data probes until the timeout | 121 |
| Only probes trigger a pause; only losses | 3; 1 |
| Pauses of a quarter of the time, not a third | 5 |
| No bound on a NIC's probe rate | 1 |

The bound matters in the 79th, which has 102 NICs at 20:1: 666 timeouts without it and 24 with it, and at 14:1 287 and 9. Nine are due to a crash. At 20:1 the link
carries seven headers for each connection in a timeout, less what the data takes; the bound then allowed each connection 16 probes a timeout, however recently it had been answered.
It now allows an interval of 1/k of the time until the timeout. Of 32 seeds, 8 fail with k = 8, none with 12 or 16, 16 with 24, and all with 32; k is 14.
Before that last change, on 40,000 new scenarios there was no violation, where the old rate predicts 105.
These changes cost 5.6% of the completion time on this sweep, whose timeout is only 100 round trips.

**Wrong guess: any loss or probe may trigger a pause.** An independent check failed one spine beside a 4 KiB control buffer. Healthy NICs then paused twice in each timeout, which
broke P3 and took the run from 1.02 to 1.43 of ideal. Only the probes of a silent peer now request a pause. Requiring a stall of two or four deadlines for a loss left 4 and 6 violations in 390
runs of the 78 scenarios. Accepting a grown deadline as well, which shows a slow link, leaves none in 780.
That still missed P3 in 14 of 142 such fabrics, against 2 without pauses: full queues alone raise the deadline a little. Requiring growth by half, for probes too, gives 2 and still none in 780.

## The packet limit when all planes flap

A 96-NIC all-to-all exceeded the fuzzer's limit of 2,685,000 packets, as it does at b87fc39. Its eight planes are up for 5.8 us at a time against a round trip of 8.4 us, so 2,900
of 2,976 writes time out. The run ends by itself, with 3,482 data packets and 3.5 million control packets: about 150 probes on each of eight planes for each connection.
The reachability check needs that many, since the only working plane may carry 20% of round trips for half the timeout.

But many peers that fall silent together share a fault, so their probes need to cover the planes only jointly. Each now takes two planes in rotation, until one peer answers: 1.2 million control packets.
Fewer rounds, in place of fewer planes, would have lengthened every outage, and was not built. The flap sweep's time went to 1.017, and its runs with an error from 383 to 375. The limit is unchanged.

## Late NACKs

Fuzzer seeds 3240 and 20102724 never ended. Their timeout is about one round trip, which caps the loss deadline, and a link is at 1/15 of its rate. Each NACK came after its packet's repeat, so it
gave the window no feedback, but it counted as progress. The connection neither slowed down nor timed out, and its queries starved its data. Such a NACK is no longer progress. The slow-link sweep's time stayed at 1.000.

## Resonance

Failover survey seed 1465 fell to 0.10 of its capacity 670 us after the fault. The last hop dropped every 65th packet, for its ACKs, and the loss deadline was five such periods. One packet was lost four times, until the sequence range stalled.
A random 0 to 16 packet times on a retransmission's timers gave 0.97.

The spines resonate too: a repeat could take the same dead spine again and again. Avoiding the spine that lost the packet, with the next section's change, took 170 one-plane fabrics with a dead or lossy link from 1.334 to 1.195.
Mistake: the first version also moved repeats onto a retired spine, where they idled. With two spines, connections stopped altogether.

Fuzzer seeds 20358195 and 20428909 idled for ever in another way. A paced NIC's rotation advances once every plane has had its slot, and a repeat that avoids one plane never gives it that slot. At a retired spine,
a repeat of a packet that was not trimmed now always takes a detour.

## Early repeats blamed nothing

Under light load every loss ends in an early repeat, so one-packet writes never retired a dead plane. Their path is now blamed at the deadline. Slowdown of 600 rings of 100 rounds, with 64 bytes to 30 kB a write:

| Fault | Before | After |
| --- | ---: | ---: |
| Dead plane | 2.50 | 1.55 |
| Dead NIC link | 2.18 | 1.36 |
| Dead spine | 1.40 | 1.30 |
| All, with lossy ones | 1.59 | 1.33 |

Their spurious repeats rose from 0.05% to 0.10%, since a known fault makes repeats earlier.
