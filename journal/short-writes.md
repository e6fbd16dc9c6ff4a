# Short writes, which end before a grant acts

## Problem

A grant needs a round trip, and packets left to pace. Short writes have neither, so they missed P4 beside long writes and behind small buffers, and a ring of short rounds crawled beside an all-to-all.

Each figure compares the same seeds before and after. "Incasts" are 32 to 512 writes of 0.5 to 300 kB on 2 to 8 planes of 100 to 800 Gbit/s, with links of 1 to 5 us and buffers of 32 to 512 KiB.
"Mixes" are 512 writes of 1 to 60 kB beside 1 to 8 of 4 to 16 MB, on the default fabric. "Dispatches" are skewed all-to-alls on links of 1 to 50 us.

## Slots for retransmissions

The ACK that reports a trim also says when to retransmit, from a virtual queue at 0.9 of the receiver's rate. The random phases that it replaces are Poisson arrivals at full load, which an 8-packet buffer does not hold.

| Variant | 60 incasts: mean and worst time, `broken` | Other |
| --- | --- | --- |
| None | 1, 1, 3 | 512 writes of 8 KiB at 800 Gbit/s, 3 us and 32 KiB: 4.9 times the fair share |
| Slots up to 2 R ahead, for writes of up to a BDP | 0.970, 1.13, 0 | |
| No horizon | 0.977, 1.48, 0 | |
| Up to R ahead, and none for R after that overflows | 0.960, 1.07, 0 | A dispatch on 50 us links: 1,287 to 1,444 us instead of 1,433 to 1,498. But 40 dispatches take 1.006, at worst 1.27 |
| ... only for 8 stripes or fewer, and while all senders' writes take under 2 R (chosen) | 0.985, 1.07, 1 of 40 other seeds, as without | 2.6 times the fair share. Dispatches are unchanged. 50 further incasts: 0.973, 1.04, 2 instead of 3 |

In the slow dispatches every sender of the busiest receiver is trimmed a second time, late in the slots. I did not find why. It is not the load (0.7 is no better), slots that connections
with new data ignore, or slots that are used late. Beside eight long writes, slots made lone packets `broken` in 38 of 100 seeds instead of 26, with or without a minimum delay, so there are none beside long writes.
They replace the pause of 0.3 R before a lone retransmission, which no longer gains anything (24 of those seeds without it).
Without the longer delay for senders on the receiver's own leaf, the gain on 50 us links is lost.

## The weight of a short write

The minimum share leaves 3/8 of a receiver to eight long writes beside 150 short ones, where P4's reference gives them 5%. A write of up to BDP / 8 now weighs at least a quarter of the latest long one.

| Change alone, on 40 mixes | `broken` | Step time |
| --- | ---: | ---: |
| None | 18 | 1 |
| Slots | 11 | 1.000 |
| As much as a long write | 5 | 1.019 |
| Four times as much | 5 | 1.025 |
| A lower mark target beside short writes | 13 | 1.002 |
| Twice the headroom, up to 20% | 14 | 1.003 |
| A floor of 0.15 instead of 3/8 for the multiple | 18 | 1.003 |
| Slots and a quarter | 7 | 1.004 |

On 50 other seeds slots alone gained nothing (17), and with the weight 9 were left. The final code, which has no slots beside long writes, has 6 of 50 new seeds `broken` instead of 12, for 0.4% of the step, at worst 4%.
The headroom is still needed: without it, lone packets beside eight long writes are `broken` in 27 of 50 seeds instead of 18.

Those lone packets stay at 2.9 to 3.0 times the fair share. Eight first bursts fill the queue before any feedback. A packet that is trimmed in their first 3 us needs two round trips and a full queue, which is 3.1 times the fair share, and more than 1% are.
Only a start below the line rate would change that, and it would delay every lone long write.

## A ring beside an all-to-all

A 16 MB all-reduce and a 4 MB all-to-all of 16 ranks took 1,253 us, the sum of both, for 920 us of wire time. The ring shares a connection with one write of the all-to-all, which was paced to end with the others. Its first round thus ended with the all-to-all.

| Weight of the ring's connection, over that of the whole all-to-all | Step time |
| --- | ---: |
| Only for posts later than R after the all-to-all's | 1.000 |
| 1 | 0.948 |
| 2 | 0.933 |
| 16 | 0.950 |
| 2, and each post resets the grant | 0.927, but 24 random pairs take 0.999 instead of 0.988 |
| 4, ignoring the grants | 0.887; not kept, since an incast beside an all-to-all would have no control |

Each round still waits in the queue that the all-to-all keeps at its receiver. Behind oversubscribed links one job took 1.14, and beside all-to-alls of under 8 R up to 1.24, so I excluded those.
With a weight of 2, 80 new random pairs then took 0.987, at best 0.76 and at worst 1.02.

It is not kept; the commit "Let short writes go first beside an all-to-all" has it. The weight speeds up the whole connection, the all-to-all's write included. On two planes with a dead NIC link, one late write of 4 or 128 KiB then took P3 from `held` to a dip in 20 of 20 seeds.
Raising only writes that are an eighth of their connection's backlog still failed for 128 KiB, and lost most of the gain (0.998). A ring on a connection of its own would need neither.

A second attempt added headroom: for 40 us after a short write, the all-to-all leaves a share of each port idle, so that the queues drain. One step, seed 1, from 1,248 us:

| The ring's weight | Idle share | Grants | Step, us | Trims |
| ---: | ---: | --- | ---: | ---: |
| 4 | 0 | Reset at each post | 1,218 | 35,000 |
| 4 | 0.15 | The same | 1,160 | 300 |
| 16 | 0.15; 0.25 | The same | 1,155; 1,181 | 600; 130 |
| 16 | 0.1 | ... and ACKs of earlier writes change none | 1,146 | 4,500 |
| 4 | 0.1 | Ignored | 1,118 | 340 |

The trims end, but a round still takes 35 to 45 us instead of 21, and the first one 140 us behind the all-to-all's write. None reaches 1,070 us, so none is kept.
Letting the leaf arbiter grant 1.2 or 1.5 times the uplinks does not help a ring of 16 rounds at 4:1 either (962 and 918 us against 912); [the opposite does](leaf-arbiter.md#short-rounds-a-reserve-for-nics-that-pause).
A [hint](chains.md) later reached 1,050 us.

## Lone packets beside long writes, again

The late packets are trimmed 1.5 to 3 us after the start. Their retransmissions race the end of the eight first bursts, and meet a full queue or a second trim. Runs that are `broken`, of 30 with three steps each:

| Change | `broken` |
| --- | ---: |
| None | 8 |
| The long writes pause for 0.3, 0.75 or 1 D after their burst, not 0.5 | 9, 19, 26 |
| A lone retransmission waits 0.1 or 0.2 D | 11, 4; 8 if only before an overload is reported |

The mean ratio stays at 2.9 or more in all of them, so none is kept. Two round trips and a full queue are 2.8 times the fair share.

## First bursts into deep buffers

Of 60 random incasts with buffers of 1 to 64 MiB, 3 exceed the limit on a stall. Holding a connection at two BDP until its first ACK leaves all 3, and a window of two BDP at all times leaves 2, for up to 3% of the step.
Two of them retransmit a quarter to a half of their packets needlessly, so the loss timers are the likelier cause. Neither bound is kept.
