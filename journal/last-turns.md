# The main job's last round

## Problem

The main job took 49 us more than its ideal time of 6,272 us. The NICs behind its failed leaf are 125 us behind all others, so only they count. The copies below keep that outage of 1 ms and groups of 512,
with shorter writes: "small" has 1,024 NICs on leaves of 32, and "large" 8,192 on leaves of 256. Figures are the time above the ideal one, in us.

| Part, at a receiver behind that leaf | Large copy | Main job, by scaling |
| --- | ---: | ---: |
| Idle until the senders have started, less the 20 us of jitter in the ideal time | -15 to 1 | The same |
| ACKs, 64 bytes a stripe | 4 | 12, or 6 with trains |
| Finding the outage and its end; the dead spine | 5 | 7 |
| The last round | 13 to 23 | The same |

Each write has about five packets left for a further round. Its sender holds credit for a whole turn, so that a busy NIC keeps its order. When the senders' other writes end, all 511 use that credit within 20 us.
The spines trim most of it, the senders fall back to single packets, and those with the most left end 40 us after the others: the receiver ran at 0.74 and 0.32 of its rate in its last two periods of 20 us.

## Options

| Design | Small, seeds 1 to 3 | Trims | Large: median receiver, last | Trims |
| --- | --- | ---: | --- | ---: |
| None | 27, 32, 30 | 97,000 | 25, 33 | 799,000 |
| A virtual queue at the receiver gives each of the last three stripes a slot | 19, 23, 25 | 2,300 | 19, 39 (before a rule for stragglers) | 16,000 |
| The burst's trims request one slot for the rest of the write | 19, 23, 22 | 62,000 | 21, 33 | 519,000 |
| The receiver reports its finish time, and each sender computes its turn, a quarter of the buffer early | 21, 24, 25 | 4,600 | | |
| ... a whole buffer early (chosen) | 16, 19, 20 | 16,000 | 17, 31; 99% within 24 (with one further rule, since removed) | 81,000 |

With trains, on 512 NICs, it takes the excess from 35, 32 and 33 to 29, 24 and 25, and the trims from 189,000 to 17,000. With typical hardware the trims fall from 200,000 to 71,000, but the excess stays at 50:
in the run that I traced the ring ends last, with a further write behind it that the receiver cannot count. Of 160 random healthy jobs (`survey_traffic.py`, seeds from 7001), 10 changed with this and the [spine weights](slow-paths.md), by at most 0.7%.

Without trains, the main job with 512 hosts takes 6,322 us instead of 6,330. With them and seed 2, it takes 6,315 us instead of 6,324, for an ideal 6,267, and trims 505,000 packets instead of 1,720,000. Its simulation took 145 s of CPU time instead of 151, in one run of each:
a receiver counts its connections about seven times in a step, and any other ACK costs one comparison.

## Wrong guesses

- **Slots are exact.** A slot "behind all other senders" is right only while those are sending. When a slot covered 16 packets and a busy sender used 8, all waited for each other: 315 us instead of 22. The chosen rule never waits longer than the grant or the receiver's backlog.
- **The same slots suit an incast.** Its senders send single packets, and the change of mode left a gap: 512 writes of 64 KiB took 396 to 474 us instead of 359. The second design did gain there (20 KiB: 126 to 122 us, 1 MiB: 5,496 to 5,493).
- **Trims are harmless while the receiver is busy.** The burst fills every spine port of the leaf, and at full load those never drain. The second design's last packets were trimmed there.
- **Any late receiver gains.** Beside a dead plane, one that was a little late fell to 76% of its pace for 20 us, against 91% without the schedule. Starting the turns a fifth earlier gave 82%, and leaving a lagging ring out of the estimate 78%.
  The schedule now needs a receiver that is two loss deadlines late. That bound was chosen on this case; one deadline and a round trip left 78%. The figures above predate it.
- **The 256-host job shows it.** That ends before its leaf fails.

## The bound of two loss deadlines, on other seeds

24 all-to-alls beside a ring on 128 or 256 NICs, with a plane, a leaf or a NIC link down for part of the step:

| Bound | Mean excess, us | Retransmitted | P3 `held`, of 13 judged |
| --- | ---: | ---: | ---: |
| None | 22.7 | 0.50% | 12 |
| Two loss deadlines | 23.1 | 0.54% | 13 |
| No schedule at all | 23.0 | 0.54% | 13 |

The bound costs 0.4 us and keeps one verdict, so it stays. With it, only one of these jobs uses the schedule. The main job's receivers are 125 us late and do; it takes 6,312 us at full size.
