# Slow links and long paths

## A slow link among few

Four flows left a leaf with one plane and four uplinks, one of them at half rate. A stripe of one packet has no sibling to be late against, so the link kept its quarter of the slots, and its trims lowered every grant.
Entropy labels already balanced it. The receiver's port weights solve the same problem for planes, so the sender now runs that controller over its spines, and a skipped slot is handled as that of a retired link.

| Rate of the link, of 400 Gbit/s | Ideal, us | Before, seeds 1 to 3 | After | Link dead |
| --- | ---: | --- | --- | ---: |
| 300 | 735 | 744, 744, 745 | 760, 759, 772 | 919 |
| 200 | 787 | 978, 1,020, 1,011 | 804, 827, 802 | 919 |
| 100 | 847 | 1,640, 1,637, 1,629 | 858, 861, 861 | 919 |
| 25 | 898 | 1,612, 1,843, 1,191 | 917, 918, 918 | 919 |

On 60 random fabrics of 4 to 64 routes with one link at 0.1 to 0.75 of its rate, over the same link dead:

| Variant | Geometric mean | Over 1.03 | Over 1.03 of the earlier time |
| --- | ---: | ---: | ---: |
| Before | 1.038 | 21 | |
| Marks and trims | 1.017 | 12 | 3, all without trimming |
| ... and losses, without trimming (chosen) | 1.011 | 8 | 1 (1.14) |

The worst, 1.63, is an all-to-all of 170 us on one plane without trimming, which ends before its senders have enough samples. Fabrics with more routes execute one further test for each stripe and each ACK.

## A long path

One write crossed 2 x 250 us of undeclared delay at 400 Gbit/s. The window followed the measured round trip, but the sequence range of 4,096 packets did not: 9,014 and 8,675 us for two steps, against 5,961.

A range of 32,768 for all would make each borrowed bitmap 4 KiB. The sender now extends its range by the measured round trip, and the receiver moves a set to a large bitmap when it needs one: 6,482 and 5,962 us.
The first step has only the nominal window until its first ACK, and nothing can tell the distance earlier.

Its timers had declared that whole window lost, and the first ACK released 456 retransmissions just ahead of their own ACKs. They now wait for the measured round trip. The 72 that remain are early retransmissions at 32 to 40 us.

Not done: a NIC still has one set of loss timers, so a far peer lengthens those of the near ones. Each connection has its own `min_rtt`. Subtracting its excess from a stripe's age would let them share the timers, but the silence prober compares send times too.
