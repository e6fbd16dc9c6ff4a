# The cost of a leaf's window

**Problem.** In the main job the prefetcher took 14% of the CPU time, and building and receiving batches 9%. Each NIC runs twice a window, and the
threads of one process waited 3.4% of the time for the last leaf. The aim was a third off these, with equal digests.
**About 3% of the CPU time and 3% of the wall time were gained, so the aim is missed.** One run of each NIC a window has no exact form.

## How it was measured

Variants rotate over the leaves of one process, on four threads of a loaded Emerald Rapids, built with LTO and without a profile. Each phase of a leaf's window is timed,
and figures are interquartile means, in points of the window's CPU time. Receiving and emitting repeat within 0.1, the NICs' phase within about 0.7.
The job is the main one with an early dead spine and 2,048 or 4,096 hosts. "512 leaves" is the full fabric with groups of 64 hosts, for a few windows.
Other stages became faster meanwhile, so later rows are shares of a shorter window. The whole job did not run at full size.

## Each change by itself

| Kept | Gain |
| --- | --- |
| The last leaves of a round take turns, in three steps each | Waiting falls from 5.3, 4.4 and 4.9% to 1.7, 1.7 and 1.8% with 32 leaves on 4 threads, and from 9.9, 11.4 and 13.9% to 4.9, 6.5 and 6.1% with 8 leaves |
| Packets are scattered straight into the outbox, and each store's line is prefetched just before it | Emitting 5.1 to 3.0 |
| The first members of a task are collected in a bit mask | 0.9 to 1.6 |
| Receiving a batch loads a later one element by element | 4.5 to 4.0 with 512 leaves; 2.6 to 2.4 with 4, and 3.1 to 3.3 with 32 |

A scatter of 27,000 packets into uncached memory took 7.5 to 9.2 ns a packet in a microbenchmark, and 4.2 ns with that prefetch. The likely reason is that stores load their lines in
program order, and prefetches do not. The earlier design, which scattered pointers and gathered the packets, reaches 3.5 points with the same prefetch, but has one more pass.
No Zen processor was measured, where that design had once gained 1.8% over a scatter without prefetches.

The number of steps came from a model of 512 leaves on 32 threads whose speeds differ by 10%. It gives 3.5% of waiting for whole leaves, as was measured at full size, 1.7% for two steps,
0.8% for three and 0.4% for six. A suspended leaf keeps its workspace, so a process has up to twice as many, of a few MiB each.
Workers suspend no leaf: their batches would all leave at the end of the round.

## What failed

| Attempt | Result |
| --- | --- |
| An endpoint's small tables moved into one allocation | 0.2 and 1.3 points slower, with the two halves of the leaves swapped |
| The prefetcher lists its addresses, and each arrival issues three to five | The NICs' phase 1% slower. It is 5% faster than issuing the list at once, but listing costs that |
| The prefetcher in nine steps, one with each stripe that the running NIC sends | The NICs' phase 3% slower |
| A second prefetch of the NIC or of its headers, from L2 to L1 | The NICs' phase 0.7% slower |
| Nine unused lines of the NIC left out; two of its lines with each arrival; half the sent stripes | Nothing |
| Every second line of the NIC, leaving the rest to the adjacent-line prefetcher | The NICs' phase 3% slower |
| The next block's arrivals loaded during a block | Nothing |
| One cursor that prefetches across all inbound batches | Receiving 2.9 to 3.3 |
| No burst over the pages of 16 batches | Receiving 4.1 to 4.6 with 512 leaves |
| Inbound or outbound headers without non-temporal stores | 0.3 and 0.9 slower |
| The outbox staged in the cache, then streamed; its scatter in two phases | 0.3 slower; nothing |
| A vector scan for the used stripes; prefetched mailboxes | 0.1 each |

## One run of each NIC a window

A packet inside a leaf takes half a window. So a NIC may run its second half only if no other NIC sends to it in the first, and that must be known before those have run.
Data and ACKs follow the connections, but `PathHealth::report_loss` does not. Every NIC of a large leaf is the arbiter of a link, and a loss that any NIC detects can make it send to any arbiter at once.
A wrong prediction needs an undo of the endpoint, the placement check and the leaf's recorder, and saving those would touch the memory that the single run is meant to spare.

A variant that ignores the problem, and delays such packets, bounds the gain: 3.6 and 3.5 points with 4,096 hosts. The downlinks' second run is 2.4 more, of which a single run would keep a part.
Holding reports for half a window would make them predictable, but changes the protocol for the simulator's sake. Workers that pipeline half windows would gain nothing.

## Peak memory

With the other changes of the engine, the peak was 3% above that of 0.4.0. Each figure is one run of the main job with shorter writes, in MiB, and each row includes those above it.
The full size was not measured.

| Change | 1,024 hosts, 8 threads, all rows | 512 hosts, 7.5% of the rows, as at full size |
| --- | --: | --: |
| 0.4.0 | 2,610 | 1,058 with writes of 96 KiB, 970 with 192 KiB |
| Before | 2,684 | |
| Sampled writes wait as varints; spare workspaces are freed, and `malloc_trim` runs, before the last step's rows | 2,551 | 1,058 with 96 KiB |
| An outbox frees its surplus after a burst | 2,555; 2,612 without `malloc_trim` | 951 with 192 KiB |

Trimming the heap seven more times while the writes complete gave 1,051 instead of 1,058, and was dropped. The heap's gaps are only about 4% of the peak.
The rest of that burst is in use: sent stripes, headers and outboxes, for the writes' last short stripes.

## What stands in the way

A trace of every load, store and prefetch counted the lines that none of the last 64 NIC runs had touched. A run of one NIC, with six stripes each way, has 380 of them with its share of the fabric.
Of those 350 are prefetched, and 298 are then used. The NIC's object has 75, of which 45 are used; the headers have 47.
On that machine a miss of the L2 cache takes 150 ns even at a working set of 8 MiB, and a burst of prefetches 4 to 7 ns a line. The prefetcher's instructions alone, run a second time, take 3.6 of its 14 points,
and without it the NICs' phase takes 1.6 times as long. So it gets cheaper only with less state a stripe.

## The wrong guesses

- **TLB misses are the prefetcher's cost.** Huge pages cover 97% of the resident memory at full size, and on this machine they work: a chain of loads over 8,192 small pages took 6.5 ns a load, as it did
  over consecutive lines. That may be why the shared allocation gained nothing here, and 1.5% on an Ice Lake.
- **Evenly spread prefetches are free.** Listing and issuing them cost as much as the stalls that they avoid.
