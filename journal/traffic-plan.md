# The traffic plan

## Problem

Each leaf's owner needs the writes that its NICs send and receive, out of 67 million, and no process may
hold them all.

## Decision

`TrafficPlan` describes write k of a NIC, in either direction, in O(1), and stores O(NICs) for each block.
Peers are drawn once for the run and only sizes, jitter and Zipf ranks for each step. New peers in every step
would add connections for ever, and a job's placement does not move.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Zipf ranks for each step | A Feistel permutation of the group, with no table | A shuffle for each step, which needs shared mutable state or a copy for each leaf |
| Log-uniform sizes | `compute_exp` and `compute_log` from basic operations | The C library picks an FMA variant at run time, so the digest could differ between machines |
| A NIC's first index in a block | A short list of the blocks that the NIC is in | A blocks-by-NICs table: 4,096 blocks on the full fabric would take 4 GB |
| Triggers | One message to each waiting leaf, which counts activations in time order | One owner for each trigger, which needs a second hop; a message to each waiting NIC |

A trigger acts one round trip after its activation, which is two windows, so the message always arrives in
time and the result does not depend on the partition.

## Speed

A write is described about 14 times: to size the tables, to start the step, for the ideal time, at the post,
the delivery, the completion and the join. One thread unless stated, shared machine, single profiled runs.

| Case | Change | Share of the profile | Wall time |
| --- | --- | --- | --- |
| A million random rows, 1,024 NICs | First version: index, edge and row were three dependent cache misses | 34% | 14 to 16 s |
| | Edges stored twice, in each end's order, with the size and start in them | 18% | |
| | A sorted array for the heap of posts (9% to 3% of the profile) | | 10 s with both |
| The main job's shape with 64 KiB writes, 8 threads | First version | 7.3% | |
| | No look-up of the peer's segment when a block's members are aligned, and peers from the host table | 3.5% | |

The second copy of the edges costs 52 bytes a row. Later, three runs of the list took 7.5 to 9.4 s on one
thread and 2.1 to 3.6 s on eight; what remains is cache misses spread over every layer, since each row opens
a connection for two packets. The main job's writes are 16 times longer than in the second case, so the 64-bit
modulo of the jitter draw, the hottest instruction left, was not worth a change of digest.
