# The placement check

## Problem

Every run has to prove P1 and P2 without trusting the transport, for 19.3 billion packets and 67 million
writes, at a few nanoseconds a packet. The two ends of a write are on different workers.

## Finding a write's record

| Option | Outcome |
| --- | --- |
| Hash table by (source, message) | A second lookup for each packet, and it trusts the transport's numbering. Not built |
| The record's index in the upper bits of the remote offset | Chosen. The transport treats addresses as opaque, so the placement's address is the lookup, and a wrong address is caught like any wrong offset |

The sender must then know the receiver's index. The traffic plan gives both indexes of any write in
O(1), which is why it has random access and no iterators.

## Checking coverage in O(1)

The first idea was a byte count and a sum of hashes of (offset, content). Its expected value costs a
second pass over every packet of the write, and depends on the MTU. The sum of mix(end) - mix(begin)
telescopes to mix(size) - mix(0) exactly when the placements tile the buffer, so the expected value is
free. The content needs no hash at all: the packet's source address is its content, and is compared at
once, which also names the offending packet. The count alone is not enough: in
`CatchesDuplicateThatHidesSkippedPacket` it is right.

## Order without state for each connection

The receiver numbers its deliveries NIC-wide. The sender's half names the record of the previous message,
and the join compares the two numbers. Halves can therefore arrive in any order.

## Failed writes

Packets of a failed write can still be placed, so its record would depend on when the halves meet, and
so on the engine's windows. Freezing the memory at a fixed time after the step would have made every
driver stop there. The join instead leaves out whatever happened after the sender's completion. The cost:
a write that arrives just after its sender crashed shows as never delivered.

A new key for each step would have made such packets harmless, but would also have let the key reject every
late duplicate, which is the case that the check exists for. The key stays, and a buffer tolerates old
packets only between an error and its next placement.

Cancelled writes first had no connection or message. Empty integer columns break simple scripts, so they are
now the last messages of their connection.

Wrong guess: that every overlapping write waits for its predecessor. A 0-byte write overlaps nothing, and
the check raised a false alarm on fuzz seed 93.

## Real bytes

permutation.toml with 32 hosts (4.3 GB), one thread, on a shared 32-core AMD EPYC under a load of 25 to 55.
Each row adds one change.

| Version | Seconds | GB/s | Peak RSS |
| --- | --- | --- | --- |
| A whole buffer for each write, compared at delivery | 10.1 | 0.4 | 4,286 MiB |
| Pages of 8 packets, compared and freed when full | 4.1 | 1.0 | 202 MiB |
| `memcpy` for `std::ranges::copy`, which GCC 12 left as an inline loop | 3.2 | 1.4 | 202 MiB |
| Pages of 2 packets (three runs) | 2.5 to 2.7 | 1.6 to 1.7 | 169 MiB |
| The fabric borrows the source bytes within a process (three runs, alternating with the last row) | 0.60 to 0.66 | 6.5 to 7.2 | 30 MiB |
| Reference: `memcpy` and XXH3 of 4 KiB blocks, from main memory | | 4.5 to 6.4 | |
| Reference: the same in the cache | | 25 to 31 | |

The first three rows are single runs. Whole buffers paid a first-touch page fault for each packet, and
step.toml would have needed 150 GB. A page of a whole stripe looked natural, but once a fault makes stripes
of 7, every connection holds an open page; the smaller page was chosen for that memory, and its time is
within the noise. The synthetic run takes 0.25 s. Copy, clear and compare are now a quarter of the
profile; the rest is the simulation and the packet's attachment.
