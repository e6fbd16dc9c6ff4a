# `busbw` was up to 48 times too low

Found by an independent test of the results. Scripts: `results/busbw-counts-list-offset`, `results/busbw-decays-along-chain`, `results/busbw-counts-idle-host`.

| Input | Was | Is |
| --- | ---: | ---: |
| A list whose rows start at 5 ms | 1.96 GB/s | 94.18 GB/s |
| The last of 60 equal all-reduces in two groups (the first has 49.1 GB/s) | 3.3 GB/s | 49.1 GB/s |
| An all-reduce in groups of 4 on 5 hosts | 74.00 GB/s | 92.50 GB/s |

## Cause

The time ran from the block's nominal start, or the earliest NIC's, to the last NIC's end. It held every offset and all skew between ranks and groups,
which nccl-tests removes with a barrier. The payload was divided among all NICs of the block, also those of a smaller last group.

## Fix

`TransferTimer` measures each sender from its own first post. In a ring of several rounds an early rank waits for a late one, so a ring counts from its
last NIC's start. The longest time counts, which keeps the earlier figure wherever all ranks start together. The payload is that of a rank in a full group.

Rejected by reasoning, not measured:

- Starting at `start_ns`: cures the list, but not jitter, compute times or a gap between two rows.
- The mean over the senders: hides one slow sender of an all-to-all, for which every rank of nccl-tests would wait.
- The time of the ring's last NIC alone: in an all-gather it has received every chunk already, and sends them at once.

It costs 32 bytes for each NIC in each block, and a table entry for each ring.

Test: `cli/bandwidth_test.py`. Four of its five tests fail without the fix; the fifth pins the figures that must not change.
