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
| The pipeline | See below | Time slots, with one block for the stages that do the same in a slot |
| m ranks of a group on one host | SimAI's flat rings send (n - 1)/n of the buffer out of a host, in n - 1 rounds | Rings over the h hosts: (h - 1)/h, in h - 1 rounds. That is 0.8% fewer bytes for the 384 data-parallel ranks, and 43% fewer for 8 ranks on 2 hosts |
| Time inside a host | The file has no rate for it | None, unless `--intra-host-rate` gives one |

Blocks were first named after their line, so a title above the header changed the scenario. They now take the row's number.

The whole 9,216-GPU file has 304 billion packets and was not run. With every size cut to 4 KiB, its 1,156 blocks and 27 million writes took 71 s on 4 threads and 4.1 GiB,
and ended 17 us after the ideal 4.55 s.

## Fill and drain

All stages first ran in step, with evenly spaced transfers around a ring. That left out the bubble: 4 stages and 2 microbatches of 1 ms in
each pass took 4.09 ms, where (2 + 4 - 1) x 2 = 10 ms is the least. The bubble is 5.7% in the published file, so I had taken it for small; it grows as microbatches get fewer.

| Option | Blocks for the 9,216-GPU file | The small case |
| --- | --- | --- |
| All stages in step (before) | 1,156 | 4.09 ms |
| Add SimAI's bubble as compute | 1,156 | Not built: a slow stage would delay no other, and the fabric would never be partly idle |
| Blocks for each stage | About 14,000, above the limit | Not built |
| Stage s one slot behind stage s - 1; stages with equal rows and elapsed time share a block (chosen) | 1,606; 3,552 with `ga` raised from 24 to 64 | 10.14 ms |

Blocks are no barriers, so sharing one adds no wait. The ring needed `wrap = false`, since only the virtual stages send from the last stage to the first.

- Sharing needs equal tasks. An even split of all 1,789 rows into 192 tasks drifts against the layers, and hardly two are equal. Without the 6 gradient and
  7 optimizer rows, 1,776 = 24 x 74 remain.
- The further blocks would have made large files that used to import pass the limits. Those now count the NICs of each block's own hosts, and allow 8,192 blocks instead of 4,096.
- `compute` only delays a post. The last stage posts nothing in the forward pass, so the wait for its next input would have dropped its compute time. That is harmless for equal tasks,
  but loses the longest task's excess otherwise. It now ends each task with a write of 0 bytes.
- The published file on 384 GPUs with every size cut to 4 KiB went from 4,550 to 5,004 ms, or 10% and not 5.7%: each further stage adds the longest task, and
  the first microbatch's embedding has a weight gradient of 15 ms.

## On graphs

The blocks above are gone: each stage is one [program](workload-graphs.md), in Megatron's 1F1B order. The published file has 1.0 billion nodes at 130,944 GPUs, and imports in 0.3 s.

- The interleaved schedule needs `ga` to be a multiple of `pp`. For any other, the last batch of microbatches takes the remainder, and the warm-up grows with it. A smaller last batch would make the first stage wait for a result that waits for its own backward pass.
- Uneven tasks gain from 1F1B: 3 stages with tasks of 1, 5, 1 and 1 ms take 33 ms in place of 36.
- One layer on 9,216 GPUs takes 525.3 ms in place of 497.9, and GPT-13B 270.9 ms in place of 270.2. A step now includes its last compute time, and a latency for each collective inside a host.
