# The memory estimate

## Problem

Runs are admitted by the estimate. It was 0.9 to 1.5 times the peak in 104 of 230 drawn all-to-alls (0.09 to over 2.7), and in 41 of 89 jobs with any pattern, hardware and fault.
It gave every NIC its line rate at once, and real payloads a fixed share of parity. Heap profiles of nine jobs showed what it lacked:

| Part | What the profile showed |
| --- | --- |
| Parity rows and their accumulators, with real payloads | Up to 87% of the heap, and nothing for writes below a full stripe until a loss is confirmed |
| The leaves' tables and outboxes | They hold only the packets of the NICs that send at once, so jitter shrinks them |
| The packet logs | 11 to 14 MiB beside the engine. The estimate had them only in place of it |
| Queued writes | A block's `window` bounds them |

## Options

`flight_load` derives from the plan the share of NICs that send at once, their packets in a round trip, and their parity rows. Each term is a multiple of the sizes of the engine's types.
The multiples are a least-squares fit of the ratio's logarithm, with twice the weight for underestimates, to those 319 jobs, the cases of `EstimateTest` and the main job.

| Option | Result |
| --- | --- |
| Jitter alone | [An earlier attempt](bugs/dead-plane-memory-refusal.md) lost by underestimates: the excess had stood in for the missing terms |
| A fit to the all-to-alls alone | 111 of 127, with 332 bytes for each connection, which would add 21 GiB to the main job |
| Rows limited by the packets of a NIC's tail | 194 of 230, but down to 0.13 at an MTU of 65536 |
| Rows for the writes that end within some round trips of the last | 197 of 230, from 0.67. Chosen, with three lengths of that time |
| 4 bytes for each logged byte, on any thread count | The best fit, but 1.7 times the peak of a small run on one thread. The factor is now 1.5 there and 5 with threads |
| Parity of addresses in place of bytes, which would remove the term | Not built: real payloads would no longer test the code's arithmetic |

## Results

| Jobs | Within 0.9 to 1.5 | Below | Range |
| --- | ---: | ---: | --- |
| The 319 of the fit, before the last two changes | 265 | 22 | 0.67 to 3.3 |
| 120 new ones, after the engine's tables had changed. They led to the terms for entropy labels' queues and for threads | 71 | Not counted | 0.62 to 6.7 |
| 80 all-to-alls from seed 3001, final | 66 | 7 | 0.56 to 2.3 |
| 40 other jobs from seed 1003001, final | 26 | 5 | 0.66 to 2.1 |

Of the final runs above 500 MiB, 35 of 47 are within the range. The main job with 512 hosts has 1.6 GiB for a peak of 1.4. At full size the estimate rose from 32.6 to 35.7 GiB; 0.4.0's peak was 34.4.

## What stands in the way

- Which writes get parity depends on the order in which they end. Two jobs with 63 peers and writes of 16 and 29 packets held almost none and about 6 rows a NIC; with jitter or a dead plane, similar ones held over 15.
- The term for a fault's queues is needed by the main job, but a fit to the 120 jobs would drop it. It ignores whether the fault meets traffic, so short steps beside a later fault are up to twice too high.
- The multiples are still fitted, so a new table in the engine needs a new survey.

## The second fit

The fit had a build without [most of the parity's bytes](bugs/parity-of-real-payloads-memory.md), whose factor was then set from nine runs.
The survey counted only peaks above 500 MiB, and ran every fifth job on two workers. About 250 runs, the cases of `EstimateTest`, the main job and 30 jobs outside the survey's families gave these causes:

| Miss | Cause | Now |
| --- | --- | --- |
| All-reduce, 1.6 to 2.5 | All rounds counted as in flight at once | One round, and those that a late host posts together. Likewise one `window` |
| Short steps, up to 2.1 | A fault counted although the traffic had ended | The share of the NICs that it can meet, in a job of one plain block and step |
| REPS 0.54, ECMP 0.73, two planes 0.78 | Full stripes were assumed | A term for each further stripe; a single path uses one port |
| A dead plane beside jitter, 0.74 | The loss burst shrank with the share of active NICs, but each NIC's pools keep their own peak | Each count has both sums |
| Workers, down to 0.75 | Admitted as one process | Each has a model, and the leaves take 23% more |

Of about 50 candidate terms, a least-squares fit without negative factors left 22. The spread of the ratio's logarithm stayed near 0.13 for every choice of the nonlinear constants, so those are round numbers.
Terms for each connection or write, and for the width of a fault, got no weight. Counting four packet times in a flight, for one, raised the lowest ratio, at an MTU of 65,536, from 0.73 to 0.82.

Blocks with `after` and the nodes of graphs still count as in flight together, which gave 1.3 and 1.5. A long incast in a small fabric is 0.6 of its 89 MiB.

### The peak of small runs

incast.toml with 16 MiB writes on 8 threads peaks at 146 to 166 MiB, for 102 in 0.4.0. Its resident size over time is the same in both until the simulation ends, at 98 MiB.
The analysis of the packet logs then takes 70 MiB on four threads, and 0.15 s for 0.4. That is bounded by the logs' 16 MiB and `kMaxJoinThreadCount`, whatever the run's size, so it stays. On one thread the peaks are 89 and 81 MiB.

## After the second fit

The data were 300 runs above 500 MiB, of which the estimate had 275 within 0.9 to 1.5, and 11 below. Fitting 31 of its constants again, with up to six further terms, gained 4 of the 209 that I had at first, and moved the known peaks of `EstimateTest` apart. So only terms with a traced cause changed:

| Miss | Cause | Now |
| --- | --- | --- |
| Long cables or a slow NIC, 0.35 to 0.58; found by an independent test | Until the first ACK, the first packets are retransmitted up to twice each, but at most one round's packets counted | They count sqrt(delay / 2 R) times. The four jobs from which I took that have 0.93 to 0.99, and rings of 2 MiB on 128 hosts 0.87 to 1.4. Those of 256 KiB, with peaks of 42 to 153 MiB, have 0.5 to 1.0 |
| Real payloads beside a dead plane, 0.73 to 0.87 | A short write's chance of a row grows with its packets, and a block whose rows are lost stays open | Both count |
| Workers beside a failure, 0.66 | The coordinator took 173 MiB to replay the pace, for 89 without a fault, while the workers kept theirs | 10 bytes for each packet with a record |

The term for workers costs three overestimates among those 300.

Taken back: no further parity blocks for jitter, and 3.5 round trips for 5.3 with losses. Writes of 16 packets had as many blocks with jitter as without, and the 300 had 280 within the range.
But a new job with writes of 30 packets fell from 0.93 to 0.60, and the 63 new jobs with real payloads gained nothing.

Not changed: a run on workers peaked at 766 and at 1,044 MiB in two builds on a loaded machine, and each checkpoint raises the peak, so no one figure is within the range for all of them.
A fit would drop the workers' share of 23%, because most of these runs end before a checkpoint. Accumulators that only refer to their packets would remove the rest of the parity's term, but change the decoder that real hosts share.

`EstimateTest` has peaks of each row.

On 200 new runs above 500 MiB, the target of all within 0.9 to 1.5 is missed, and the survey shows almost no gain:

| Estimate | Within | Below | Range | Within, of the 50 on workers |
| --- | ---: | ---: | --- | ---: |
| Before these changes | 182 | 13 | 0.63 to 1.9 | 38 |
| Final | 183 | 12 | 0.67 to 2.3 | 39 |

The survey draws no long cables. An independent test then found 0.35 for an all-to-all with ECMP, 16 queue pairs and a NIC latency of 100 us, which I have not traced.
