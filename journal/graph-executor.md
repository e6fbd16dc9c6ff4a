# The graph executor

Users bring a dependency graph for each rank. Blocks could not express one, and two jobs shared a step barrier. [The model](workload-graphs.md) has its own entry.

## A graph's writes are planned writes

The placement checks, the digest, the ideal time, the verdicts and the checkpoints all address a write by its index at a NIC.

| Option | Verdict |
| --- | --- |
| Post through the client endpoint of `spray serve` | Not built. Its writes have no record, check or bound |
| Expand a graph to list rows | Not built. Every process would hold every write |
| Prefix sums over a program's stored nodes, shared by the ranks with equal counts | Chosen. A sender finds its write's index at the receiver with a few binary searches, and no analysis needed a second code path |

The cost is that a step keeps a record for each write of all its iterations: 426 MiB for 3.2 million writes, and 741 MiB with writes.csv. The graph is not unrolled, but those records are.
Reusing them in each iteration would need every analysis to work on parts of a step.

Transfers inside a host have no packets, so they must not get an index. Each collective has a run-length map from transfers to writes, computed once for all communicators whose members share hosts in the same way.
The first version enumerated every transfer for that map: 2 x 10^9 calls for two channels on 16,384 hosts. Rings and all-to-alls are now one run each, and `spray check` of that case takes 0.07 s.

## Timers

Without streams, a compute node needs no event: its end can be propagated into the future at once. A stream selects among the nodes that are ready at an instant, so the executor has a heap of events, behind the NIC's
existing post deadline. Collectives take no stream: a dynamic order can differ between ranks, and deadlock.

## Speed

An all-reduce as a graph has the same writes.csv as the built-in pattern. Writes of 8 KiB are the worst case, since each is described about 14 times.

| Version | Instructions over the built-in pattern's, 32 hosts, 256 KiB |
| --- | --- |
| A cursor for each thread and direction, which keeps the last node and peer | 1.10 |
| ... and no divisions for one channel or one member a host, with the executor's lists shared by the leaf | 1.07 |

Before the cursor, CPU time on 128 hosts was 1.13 times the pattern's in a profile of 1 MiB.

| CPU time over the pattern's: release build without a profile, one thread, both run at once on a loaded machine | Pairs | Ratio of the sums | Single pairs |
| --- | --- | --- | --- |
| 128 hosts, 1 MiB | 30 | 1.16 | 0.73 to 1.85 |
| 128 hosts, 16 MiB | 6 | 1.05 | 0.91 to 1.20 |
| 64 hosts, 128 MiB | 3 | 0.90 | 0.87 to 0.93 |

Five earlier pairs of the first case, run in turns, had a ratio of medians of 1.37. What remains there is cache misses on a rank's table of running nodes.

One layer of Alibaba's MoE workload on 130,944 GPUs has 6.2 million nodes, 2.1 million writes and 15.8 billion data packets. It took 1,085 s on one worker with 3 threads and three checkpoints,
and 4.6 GiB against an estimate of 6.2. Its slowdown is 1.000.

## The ideal time

List scheduling is not monotonic: a faster write can make a stream start a long node early, and delay the rest. So running the executor on an ideal network gives no lower bound.

| Slowdown on an idle fabric | STAGE's FSDP | STAGE's MoE |
| --- | --- | --- |
| Edges, ports, and each stream's total work | 1.028 | 1.230 |
| ... and the certain order: a lower node whose predecessors are all ancestors of a higher one runs first | 1.002 | 1.047 |

With the importer's first order of collectives, the FSDP trace stayed at 1.287, where we had expected 1.0. That was such an anomaly: an all-reduce waited for a node of 1.3 us that was ready early, but had the highest index, and so ran only after the whole backward pass.
With one all-gather a little later the stream would have been idle, and the iteration shorter. The critical path showed 0.1% of queueing.

## Crashes

At first only writes failed, as in other blocks. A host that crashed and restarted during a compute node then cost nothing. Now the crash ends its ranks, and their remaining writes are cancelled.
The first version spared a rank with no write left, since only a write can fail a step. An independent check showed a job inside one dead host ending all its iterations. Such a rank now counts as one failed write,
because the exit status, sweeps and users' scripts all test that count.

## htsim's triggers stay counters

The plan was to lower them to graphs, and delete `TriggerCounters`. They are order statistics, not edges: a multi-shot trigger, or a one-shot with several activators, releases a write at the k-th activation as its own NIC observes them,
its own at once and the others a round trip late. Any activator can be the k-th, one that the same trigger released included, so there is no topological order.

| Option | Verdict |
| --- | --- |
| Counting nodes in the executor | Not built. The counters, their bounds and their search for the critical path would all remain, behind a further layer |
| Each activation as a timed event on each waiting NIC | Not built. It removes the counters' reordering, but a barrier of n NICs makes n x n events |
| Edges, where one activator makes them exact | Measured on a ring of 256,000 one-shot triggers and its equal in GOAL, three alternating runs: 2.5 to 2.8 s and 150 MiB as a graph, and 2.1 to 2.5 s and 219 MiB as a matrix, parsing included. The counters would stay for the other cases |

## What the fuzzer found

Its checker compares every node's times with its program and its writes' records, and the critical path with the step. 11,200 seeds found no defect in the executor.
One of the first 100 differed from the oracle by two probes. The oracle still signalled a NIC whose only deadline was a health scan, which the engine had stopped doing; a long compute node exposed that.

## The critical path

It walks back through each node's recorded start and end, and the writes' chain records. A write's time on the wire first counted only the block's writes that were posted after its release.
A tree of 256 MiB on an idle fabric then showed 23% of queueing, which was its own earlier chunks. With every write that is delivered during the wait, that is 1%, and 28% on leaves oversubscribed by 4:1.
