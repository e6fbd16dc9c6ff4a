# Suspects: a log of what became of each packet

## Problem

The suspects rested on the losses that senders declare. Such a loss may be a late packet, a lost ACK or an overflow, and is declared up to several
queue drain times after the packet left. Faults that span the planes have no other plane to compare with, so each fix was one more threshold, and some named healthy components.

## Design

Sender and receiver select the same stripes by a hash of the header, and log them: all in a run of up to 32,000 stripes, and about that many in a longer one.
Joined, the logs tell which packets never arrived, when they were sent, and what their neighbors met.

| File | Use |
| --- | --- |
| `delivery_log.cpp` | The join. A loss is unexplained if no link of its route trimmed or marked the packets around it |
| `outage_finder.cpp` | A greedy cover of the lost packets with runs of losses, for NICs, hosts, and switches of one index in several planes |
| `delivery_checks.cpp` | Refutes sources of declared events, and accepts those of unexplained losses |

## What failed

- **The first test for congestion in a run of losses** looked for marks beside it. Switches mark at dequeue, so the marks are on packets sent a drain time earlier: 59 of 800 runs with a faulty NIC or host had a healthy suspect, against 26 before.
- **A run's length proves nothing without trimming.** A full queue refused all packets of one spine for 320 us, while the others lost 9%. Such a run now needs many senders and receivers, or a longer time.
- **Naming outages of one plane from the log too** found no further fault in 1,050 runs, and raised the suspects that are only a part of a fault from 16 to 32.
- **Scoring a host by its lost stripes** let it beat a dead leaf, since short stripes count as whole ones. Scores are per plane, and a stopped host must lose no outbound packets.
- **Refuting every source without unexplained losses** would drop about 150 slow or delayed links, which are found by their spurious losses. A component that senders avoid is exempt, unless its packets were really dropped and it has no excess of marks.
- **Twice the common queueing delay as the least delay** lost a link with 2 us. That factor now holds only at one receiver.
- **The send time in each loss observation** was the first plan. It would not have told real losses from spurious ones.
- **No mark in a sparse log is no evidence.** With every 32nd stripe kept, 35 of 1,200 healthy runs with small buffers named something, more than the 28 without a log. Without trimming,
  a receiver with any mark now explains its losses unless a full queue holds four logged packets: 10 of 1,200.
- **Long runs** log too few stripes for a brief outage, so declared losses on one switch index in several planes are split by plane there. At first that also ran on dense logs and looked for duplicates
  on the suspect, and lost ACKs then named healthy links in 2 of 1,200 survey runs. It now counts the receivers' duplicates, and needs four receiving hosts.

## Results

Random runs on seeds that no tuning had used, over rates, buffers, trimming, congestion control and traffic. The transport changed between the two builds too.

| Runs | With a healthy suspect, before | After | Faults missed, before | After |
| --- | ---: | ---: | ---: | ---: |
| 600 healthy, small buffers | 17 | 2 | | |
| 198 healthy, deep buffers | 9 | 1 | | |
| 300 healthy, short last packets | 12 | 0 | | |
| 400 with a faulty NIC or host | 7 | 3 | 112 | 18 |
| 150 with one switch index down in several planes | 22 | 2 | 610 | 12 |
| 300 with one faulty link, switch or plane | 6 | 4 | 48 | 44 |

One of those runs named the peer of a crashed host alone, for a few more declared losses. Afterwards, the share of them that keeps a candidate was lowered from 90% to 60%.

`survey_suspects.py` hardly changed on 400 seeds from 8400001. Precision went from 98.2, 96.9 and 96.6% to 98.2, 96.7 and 96.9%, and recall from 96.7, 83.6 and 90.9% to 96.5, 84.6 and 90.8%.
One of its 203 healthy runs names a component, before and after. The logs' cost in time and memory was not measured.
