# Parity over a NIC's last packets

## Problem

Only a retransmission repaired a loss, so one in a write's last round trip cost about 24 us, and the slowest NIC sets the step. With a loss of 1e-5 on each link, a 2 MB step took 64.5 us
against 41.5 on a healthy fabric. [Loss recovery](../docs/loss-recovery.md#tail-parity) has the rules.

## Design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When rows are sent | After the NIC's last data, when its ports would idle | One row after each 32 or 64 packets: a prototype made healthy steps about 1% longer, and could not repair two losses in a group |
| Code | Up to eight XOR rows of a cyclic Hamming code over the whole tail | Reed-Solomon repairs any eight, but needs field multiplications and blocks of 255 packets. Not built |
| Decoder | Accumulators that take each packet as it is placed | Reading the block back needs no mark on data packets. But 1 MB takes 10 us at the line rate, the memory may have other writers, and a served client's memory is in another process. Not built |
| When to decode | As soon as the rows determine the missing packets | Waiting for late packets. Not built: the eager decoder also cuts the longest cables off a healthy write |
| Evidence | The sender's own timer for the stripe | A report from the receiver, which cannot tell late from lost, and does not know the route |

## Gains

Mean of the steps' slowest writes in us, on typical hardware; the worst of three seeds.

| Case | Without | With |
| --- | ---: | ---: |
| 2 MB permutation, loss of 1e-5 on each link | 64.3 | 41.3 |
| 16 MB all-reduce, loss of 1e-4 | 888.8 | 685.7 |
| 2 MB permutation, six links that drop 2% | 57.0 | 43.1 |

On 19 further lossy jobs and three seeds, writes of 300 KB to 2 MB gained 4 to 35%, a 1 MB all-reduce 3 to 7%, and an all-to-all of 32 KiB 0 to 2%.
A 16-to-1 incast of 200 KB gained 12% under background loss, and lost 3 to 4% beside dead links or a lossy leaf.

## How many rows

46 healthy jobs of 16 KiB to 16 MB, half on ideal hardware; change of the step time:

| Rows | Mean | Worst with trimming |
| --- | ---: | ---: |
| One for each 128 packets of the write | -0.14% | +0.7% |
| One for each 64 | -0.39% | +1.5% (16-to-1 incast) |
| ... and at least one | -0.53% | +2.2% (all-to-all of 64 KiB) |
| **One for each 100, on two new seeds** | -0.07% | +0.5% (+0.9% without) |

A sender does not know how many others share its receiver until an ACK comes, so only the write's own size bounds the cost. Writes below 100 packets therefore get rows only once their NIC has seen a loss.

### Rows before the first loss

That bound left most short jobs unprotected. A NIC of a 100 KB step loses a packet once in hundreds of steps, but the step waits for any NIC. On 24 random fabrics of 2 to 8 planes for each fault, with six steps of 0.05 to 8 MB,
the mean time over that of the healthy job without the change; and the time of 180 healthy jobs of 2 to 600 KB:

| Rows of a NIC that has seen no loss | Background loss | Gray links | Dead links, entropy labels | Healthy: worst incast, worst other |
| --- | ---: | ---: | ---: | --- |
| One for each 100 packets | 1.089 | 1.148 | 1.204 | |
| As many as a lossy NIC | 0.986 | 1.011 | 1.062 | +14%, +3.5% |
| At least one | 1.004 | 1.060 | 1.136 | +14%, +5.3% |
| As a lossy NIC, for unordered writes of a stripe or more | 0.986 | 1.011 | 1.062 | +2.6%, +3.5% |
| **... but only one beside other peers** | 0.988 | 1.019 | 1.064 | +2.6%, +2.0% |

Healthy permutations and rings gain 1.3 and 0.7% in the mean, and the other kinds change by under 0.3%. 9 of the 180 lose over 1%, and 30 gain that much. Longer tails or two more rows gained under 0.5%, except for entropy labels (1.5%).

A repaired packet was blamed two round trips after its timer, so a sender left a gray link after 32 us instead of 11. One round trip gives 21 us, and costs the lossy all-reduce under 1%.
The worst such time, 75 us, began with a lost row, which no sender can observe; `departure_ns` now ignores those.
Rows can also overtake a stripe and repair all of it. The ACK of its first member then resolved the others, a lost one among them, and that sender left after 74 us. They now wait for their own ACKs.
An incast's blocks open before the first ACK, and their further rows took 512 writes of 1 MiB from 5,504 to 5,521 us. Dropping those once the ACK shows the incast gives 5,502.
The further rows also took a ring across two pods from under 1.10 of its ideal time to 1.107, so such writes have none, nor do fabrics with deep buffers.
In one seed of eight, they changed the timing of a write into a NIC of 20 Mbit/s so that it timed out. Rows now end if the first ACK is overdue, and those eight succeed. That write waits up to 90 ms
behind its own duplicates with a timeout of 10 ms, with or without rows, so the weakness remains.

## Cost in the simulator

Without link-time optimization. The main job on 256 hosts, in groups of 256, takes 0.02 and 0.07% more simulated time on two seeds, with 0.03% more packets. On 64 hosts it runs 1.0% more instructions (cachegrind).
The lossy 2 MB step, which is all tail, runs 21% more: a block's packets take the general path, and each goes through the decoder. The accumulators are 256 KiB in each direction, and are not counted as connection state.

## What failed

- **1% of a write is not always harmless.** In a 15-to-1 incast on two planes, all 75 rows arrived within the last 20 us, and the receiver's pace fell to 77%. At a known bottleneck the rows now follow the tail at the granted rate.
- **Rows between a paced NIC's stripes** took the uplinks from data: 0.8% on an oversubscribed all-to-all, and a recovery time of 838 us in place of 0. They now wait until all data is sent.
- **Rows of a pairwise round, sent when the NIC next idled,** arrived 9 us into the next sender's slot. They are dropped instead.
- **Parity hid a dead plane.** One-packet writes alternated with their rows in one rotation, and lost 932 packets where 160 are allowed. Repaired lone packets are now evidence, and rows avoid suspect planes and do not advance the rotation.
- **Blaming a route at the stripe's timer,** as for a retransmitted packet, took the lossy all-reduce from 679 to 707 us. The blame now waits until the packet has failed to turn up.
- **A stripe that outlives its write.** A repaired member stays outstanding. A restarted receiver's rejection of its late copy then stopped the connection for ever: 3 of 15,000 random call histories.
  A change of the row counts hid the one seed that the suite had found, so the search was repeated before the fix. After it, 30,000 histories are clean.
- **Wrong guess: the rows lowered the pace of an all-to-all beside 10% dead links to 84%.** It was the same with none sent. Trains had ended at the tail, which changed the order of turns; they now continue (86%). The bound on short blocks that came from that guess halves their rows, and stays.
- **Wrong guess: the block's ACK raises the grant of the next incast.** Ignoring that grant changed one step in 27.

## Rules that parity replaces

One rule off at a time, with parity: the worst change among 19 lossy jobs, and 120 seeds of `survey_steps.py`.

| Without | Lossy jobs | Survey | Decision |
| --- | ---: | --- | --- |
| The fast decay of the peaks at a step's end | +4.6% | With the next row: 2 runs over 1.05, both short incasts, which lose 4 and 10% over 12 seeds | Removed |
| Early retransmission of a NIC's first lone packet to its only peer | | | Removed: it repeated packets on healthy fast links |
| Another plane for the repeat of a whole stripe | +2.9% | 9 runs over 1.05 | Kept |
| The shorter age limit of an idle NIC | +11.7% | | Kept |
| The early timer of up to two packets | +9.5% | | Kept |
| Early retransmission | +10.3% | | Kept |

The rules that stay serve short writes and incasts, which get no rows. So the transport grew by about 550 lines.

## Not done

The C API has no counter of rows. UDP sends no parity, [which would not pay there](udp-small-messages.md#tail-parity-does-not-pay). A write that ends long before its NIC's backlog has none either, and rows do not cover a second trim of retransmissions.
