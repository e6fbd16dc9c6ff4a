# The graph model and the importers

Chakra and GOAL give a dependency graph for each rank. Blocks could not express them, and the AICB import, which used blocks, was refused at 130,944 GPUs.
The formats were taken from their readers and generators: mlcommons/chakra, astra-sim/astra-sim, astra-sim/stage, spcl/atlahs. No code was copied.

## The model

| Question | Options | Choice |
| --- | --- | --- |
| Sharing a program | Peers as offsets from the rank; or slots that each rank binds | Slots. They cover rings, grids and arbitrary groups alike. STAGE's 64 MoE ranks are 2 programs, and Alibaba's 130,944 are 12 |
| Layers | Loop nodes that the executor interprets; or a flat graph whose storage is folded | Folded storage, with edges as distances. A 1F1B stage matches the sends of its warm-up with receives of its neighbour's steady phase, so loops would need ordinals anyway. Folding is found, not declared, so it also works for captures. The 12 programs have 93,000 nodes and 8,600 lines |
| Matching | At run time by tag, as MPI; or at import | At import. A sender must know its write's index at the receiver without asking, and a mismatch is refused before the run. The price: a wildcard's match does not react to faults |
| Tags | One communicator for each tag; or as few as keep both ends in order | The second, by patience sorting. NCCL's GOAL generator has one tag for each message |
| The stored file | Protobuf; or text | Text, which users can write. 130,944 ranks are 24 MB, read and validated in 0.4 s |

A program is unrolled while it is built and validated, one at a time. That is bounded by 20 million nodes, and was not worth avoiding.

## Deadlocks

A dry run of every rank is 10^9 nodes for the large file. Colour refinement groups the ranks that have one program and equivalent peers, and one rank of each class is run: 12 here, and the whole import takes 0.3 s.
A chain of ranks with one program needs a round for each rank, so refinement stops once it has cost as much as the plain dry run.

## The order of a group's collectives

NCCL runs a communicator's collectives one at a time. ASTRA-sim takes the lowest ready id at run time, which can differ between ranks and deadlock, so the order has to be fixed.

| Order | Result |
| --- | --- |
| The file's | Not built. It is no execution order: STAGE lists a layer's backward pass before the next layer's forward pass |
| Topological, lowest id first | Not built. It puts one microbatch's backward pass before the next one's forward pass, which empties a pipeline |
| Readiness in a nominal replay whose streams are first come, first served | FSDP on 16 ranks: 91.1 ms. The replay's GPU ran nodes in another order than the simulator's, so 8 reduce-scatters waited for a later all-reduce |
| The same with the simulator's rule, the lowest ready index (chosen) | 76.7 ms; the MoE trace is unchanged at 119.8 ms |

## Captures with 8.5 million edges

PyTorch's converter lists every earlier writer of a tensor: 305 predecessors for each node of the Llama capture.

| Reduction | Edges | Graph file | Import |
| --- | --- | --- | --- |
| Vector clocks on 32 chains | 8.2 million | 44 MB | 2.2 s, 296 MiB |
| Bit sets of ancestors, exact within 32,768 nodes (chosen) | 94,370 | 1.2 MB | 0.8 s, 178 MiB |

I had guessed that a few streams make the graph narrow. Its data edges have no stream order, and hundreds of nodes are independent. A longer capture keeps its edges between segments, so the cost stays linear.

## Collectives

Ranks that share a host exchange their whole intra-host volume first, in one hop, and then run the algorithm on their rails. NCCL's flat rings would cost m^2 times the transfers for m ranks on a host,
and each hop inside a host costs a lookahead. There is no second exchange at the end: a slow rail delays its host's other ranks at their next collective.
A tree's member 0 of an odd count has no send without a dependency, so it did not wait for its host's data; a test that follows each member's data found that.

| All-reduce | Ring | 2 channels | 8 channels | Tree |
| --- | --- | --- | --- | --- |
| 1 MiB, 1,024 hosts | 4,593 us | | 4,299 us | 107 us |
| 1 MiB, 64 hosts | 351 us | 351 us | 309 us | 60 us |
| 16 MiB, 64 hosts | 645 us | 478 us | 354 us | 435 us |
| 256 MiB, 64 hosts | 5,686 us | 5,387 us | 5,387 us | 6,298 us |

The algorithm is a key of the block. NCCL chooses it for each call, which is not built.

## Scaling

CPU seconds and MiB of `spray import`, one run each on a loaded machine:

| Trace | Usual size | Ten times |
| --- | --- | --- |
| LAMMPS, more ranks | 0.5, 35 | 3.8, 291 |
| LAMMPS, longer | 0.5, 35 | 5.4, 296 |
| An all-to-all of wildcard receives, 316 and 1,000 ranks | 0.3, 33 | 4.3, 250 |
| FSDP, 1,000 and 10,000 ranks | 0.4, 38 | 4.5, 344 |
| AICB, 130,944 and 1,309,440 GPUs | 0.25, 78 | 4.1, 646 |

## Other inputs that were tried

Six further STAGE configurations (pipelines with microbatches, GPT, MoE, 3 data-parallel ranks) ran with the bytes of an independent count. 17 Schedgen patterns, its Sweep3D capture and ASTRA-sim's examples imported and ran.
Schedgen's `chained_dissem` sends to rank 9,999,999, and is refused. Of AICB's 11 published files, three have the policy `MICRO` and one has fewer rows than it announces; they are refused as before.
