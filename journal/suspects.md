# Naming the component to inspect

[suspects-in-time.md](suspects-in-time.md) has the later model, which replaced the samples and the constant rates below.

## Problem

The report listed the links that NICs had retired. A sender retires a route, which has two fabric links, so one gray link made most links of its
spine look bad, and a majority rule then named the healthy spine. A gray NIC link was never retired at all. The right answers came from the
simulator's counters, which no operator has.

## Evidence

| Option | Result |
| --- | --- |
| The transport's retirements | They are conclusions, and change with its policy |
| Packet conservation from sent and received counts | Exact for a spine, but locating the leaf needs 512 x 512 x 2,048 counters. Not built |
| Counts of losses for each link | A dead leaf gives every link of its plane a background that hides a gray link. Not built |
| **Events with their whole route**, as a bottom-32 sample for each link | Mergeable and bounded. A dead switch fills only its own samples |

## Inference

Components are Poisson sources, chosen greedily by likelihood, then pruned. Congestion gets hypotheses of its own: each component across
all planes. Each row below is a failure of the previous version. The figures are of `survey_suspects.py`, 200 seeds unless stated.

| Observation | Change |
| --- | --- |
| Without trimming, a dead link's 361 losses drowned in congestion losses | Losses while nothing arrives through the link are a kind of their own |
| A delay of 30 us read as losses | Duplicates at the receiver cancel them |
| Precision 0.905, recall 0.861: a few late or spuriously lost packets on long cables | A small count needs the senders to have avoided the component. With smaller changes, 0.973 and 0.936 on new seeds |
| `tenth-of-links-down` named three healthy spines, each with several dead links | A source is split if up to eight parts are likelier: 205 of 205 links |
| The main job at 256 hosts missed 2 of 16 gray links. The guess: a lost ACK makes a whole stripe look lost, in all planes | Losses of most of a stripe count only against NICs and hosts: 26 of 26 at 384 and at 1,024 hosts. 256 was not run again |
| A healthy REPS incast named dead links | Events that are a small part of one receiver's name nothing |
| With a new congestion control, precision fell to 0.915: traffic that avoids a fault queues on its neighbors | A component that carried more than its share is not slow. 0.979 and 0.949 on new seeds, but 2 of 46 healthy runs named something |
| One of those had long cables | Lateness must exceed the nominal spread. The other, seed 2157 (no trimming, 2:1), still named two NIC links |

Two further sets of 400 seeds gave a precision of 0.964 and 0.950, a recall of 0.908 and 0.931, and nothing in 214 healthy runs. Without the
delays of 2 us, which the transport rarely reports as late, recall is 0.963 and 0.956. Half of the 5 us delays are missed too.
A receiver-side table of each stripe's arrival times would see both, at an estimated 3 to 4% of the run time.

With a later transport, one healthy run of the second set named a NIC for 17 lost packets. A lost stripe now weighs as one event, and that set
gives 0.953, 0.936 and no healthy run. A dead plane was also dated by an earlier spurious loss (26 us for a failure at 800 us); skipping three times the
events that other planes have gives 823 us.

The thresholds in `suspects.cpp` were set on this survey's generator, and one change of the transport cost six points of precision.
Run the survey after any change to loss detection or to congestion control.

## Cost

Counting every packet on two links costs the main job at 1,024 hosts 3.1% more CPU time and 4.5% more run time: 20.5 s (20.2 to 22.8)
against 21.4 s (20.9 to 22.7), in four alternating runs on 32 cores. The counts give the loss rate, the outages and the ECN shares. Counting once
for each ACK would be cheaper, but needs the stripe's planes from inside the receiver.

At full scale the first version of the inference took about 10 s on a one-core coordinator. It listed the samples 16 times and was compiled with -O1.
It now lists them once and has -O2; that was not timed again.
