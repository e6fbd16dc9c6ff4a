# Importing AICB workloads

The format has no specification beyond its reader. These points come from SimAI at a57d765c (`Workload.cc`, `Layer.cc`, `Sys.cc`), and from `MockNcclGroup.cc` in its history. No code was copied.

- The column decides the group: tensor-parallel for the forward pass and the input gradient, data-parallel for the weight gradient. So the 3.2 GB
  `ALLGATHER` of GPT-13B's `grad_norm` row stays inside a host, although its name suggests the parameters' all-gather. The importer follows the reader.
- Only weight-gradient collectives are non-blocking. Times are nanoseconds.
- The reader takes an unknown collective, such as `BROADCAST`, for none. The importer refuses it if it would cross hosts.
- The packet-level mode sets the pipeline degree to 1. The analytical mode divides the GPUs by it, and adds 2 x `vpp` x `ga` transfers and a formula for the bubble.
  The importer takes the groups and the transfers from that mode.

| Question | Options | Choice |
| --- | --- | --- |
| The output | A matrix with triggers would have 27 million rows for the 9,216-GPU file, and nobody could edit it | 1,156 blocks, with collectives as patterns |
| Groups inside a pipeline stage | One block for each stage multiplies the blocks by 12, and a blocking collective could then pass the limit of 4,096 | A `stride` key |
| The pipeline | A real 1F1B schedule needs blocks for each stage, about 14,000, and the file does not mark its virtual stages | All stages in step, with evenly spaced transfers. The bubble, 11/192 of the iteration by SimAI's formula, is left out |
| m ranks of a group on one host | SimAI's flat rings send (n - 1)/n of the buffer out of a host, in n - 1 rounds | Rings over the h hosts: (h - 1)/h, in h - 1 rounds. That is 0.8% fewer bytes for the 384 data-parallel ranks, and 43% fewer for 8 ranks on 2 hosts |
| Time inside a host | The file has no rate for it | None, unless `--intra-host-rate` gives one |

Blocks were first named after their line, so a title above the header changed the scenario. They now take the row's number.

The whole 9,216-GPU file has 304 billion packets and was not run. With every size cut to 4 KiB, its 1,156 blocks and 27 million writes took 71 s on 4 threads and 4.1 GiB,
and ended 17 us after the ideal 4.55 s.
