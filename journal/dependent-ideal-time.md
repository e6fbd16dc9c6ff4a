# The ideal time of dependent traffic, and the critical path

The ideal time counted a triggered write from its block's start and ignored `delay` faults. An idle chain of ten writes reported a slowdown of 10.5.

## Propagating dependencies

A leaf computes the bounds of its own resources, but a NIC's earliest start depends on NICs of other leaves.

| Option | Verdict |
| --- | --- |
| Add up the blocks' ideal times | Not a bound: there is no barrier, and the slowest NIC differs between blocks |
| Each leaf recurses into its NICs' predecessors | After two all-to-alls every leaf evaluates every NIC |
| A pass at the coordinator | The leaves' port and uplink bounds would not see the later starts |
| One pass in each process, shared by its leaves | Chosen. It visits only the blocks that something waits for |

Each order statistic of lower bounds is a lower bound of the real one. That one fact covers barriers, multi-shot triggers and windows.

CPU seconds at 131,072 NICs with the main job's 26 faults, from a sample of 32 leaves, on a loaded machine. The run itself takes thousands.

| Scenario | Shared pass, on one thread | Leaves, in parallel |
| --- | --- | --- |
| Main job, before | | 23 to 25 |
| Main job | 0 | 37 to 39, with the same result |
| ... on typical hardware | 0 | 58 |
| ... with a window of 2 | 0 | 46 |
| ... with the ring after the all-to-all | 11 | 33 |

The leaves now evaluate each block alone and all together, with and without faults. That stays cheap because a resource's demands collapse, without
loss, to one for each busy period. The shared pass is serial and would be the next thing to split.

## Store-and-forward

Adding three full packet times to the fluid time is not a bound: a write's short last packet is forwarded sooner. A write takes the later of its last byte with
the short packet's delay, and its full packets on the busiest plane. Only dependent writes pay it, so the documented figures for independent traffic stay.

## Added delay

The least delay over all paths would ignore a delayed plane altogether, and the mean would exceed the cost of a dead plane. So the planes share the last bytes:
20 us on one of eight costs 2.5 us, and never more than its outage. A packet can also wait for the end of a fault. Capping each fault separately at its end
would count that wait twice for two faults.

`spray fuzz` checks the step's fault-free bound on every seed, and the bounds of the step and of each block where all faults are delays. None of 30,000 seeds beat one.

## A block's own ideal

A 1 MB all-to-all took 642 us beside a 64 MB ring, against 38.5 us alone, while the step reported 1.005. For a dependent block, a bound from the ideal start would charge it
with its predecessors' delay. It is therefore evaluated again from each NIC's measured first post.

## The critical path

| Option | Verdict |
| --- | --- |
| Carry the sums forward with each write | A receiver releases its next write before the sender's half of the record arrives, and chains inside a leaf outrun the leaf messages |
| Trace `writes.csv` | It is sampled, and rounded to nanoseconds |
| Keep 48 bytes for each write that can release another, and walk back at the step's end | Chosen. Of a block that is awaited as a whole, only each NIC's last write is kept |

A ring on 2,048 hosts went from 625 to 680 MiB. It took 2.53 to 2.64 s before and 2.50 to 2.76 s after, and the main job at 1,024 hosts 17.7 to 20.3 s and
17.8 to 19.0 s (three alternating runs on 32 vCPUs), with the same digests.

A fault is charged only on evidence: the capacity that it removes, or the fate of the packet that completed a write. Charging every fault that covers a slow write would name innocent ones,
since the path selects slow writes. The first version looked only at the last packet's own route. It charged a half-rate link 158 us of its real 183 us, but a 1 Gbit/s link
nothing: there the last packet is a retransmission on a good route. The receiver now also matches trimmed and late copies of that packet.

With a later transport, the same ring's queueing stayed between 35 and 40 us under a link at 50, 10 or 1 Gbit/s, a lossy link, a delayed spine and a dead plane, while their charges ranged from 12 to 95 us.
