# Collecting results

## Problem

The main job has 67 million writes and 19.3 billion placements, on up to 1,000 workers with a one-core
coordinator. The files must be identical for any partition and after a rollback, and memory must not
grow with the steps.

## Decision

A leaf measures itself and hands over one chunk when a step ends. The chunk holds integers only, and
merges by sum, minimum, maximum or top-K under a total order. The leaf also formats its own CSV rows,
and the writer concatenates them in leaf order.

| Option | Why not |
| --- | --- |
| Ship `WriteRecord`s, sort and format on the coordinator | 10 million rows are about 1 GB of records, and formatting takes 2 to 4 CPU-seconds on its one core |
| Ship varint rows (an estimated 30 bytes each) | A second format, and the coordinator still formats. The cluster compresses text anyway |
| Drain chunks at any window | Rows would need a sort at the writer, and a rollback would have to retract them. An all-to-all completes nearly all its writes at the end, so nothing would be saved |
| Floating-point sums or a t-digest for percentiles | They depend on the merge order. A histogram with 256 buckets an octave is exact to merge and 0.4% wide |

Costs: rows are ordered by destination leaf and not globally, and a throughput bin that two steps share
waits for the later step.

## Measurements

On a shared 32-core machine at a load average of about 20, so they are pessimistic.

| What | Result |
| --- | --- |
| 10 million rows (777 MB), 8 threads, three runs | Sort, format and ideal time 0.65, 0.82, 0.87 s; write and summary 1.42, 0.56, 0.55 s |
| Formatting, CPU time a row | 410 ns at first; 196 ns with a prefetch of the sorted records and 32-bit conversions (changed together) |
| Writing 540 MB: `write`, 8 threads of `pwrite`, `mmap` | 0.2, 0.2 to 0.9, 0.6 to 0.7 s. The very first write took 2.8 s, apparently the virtual machine's first touch of the page cache. One thread it is |
| Peak RSS, 10 and 100 steps with every NIC watched | 21 and 22 MiB |

The default sample aims at 5 million rows and not 10, because the row count of a hashed sample is
random and the limit is firm. The writer enforces the limit too.

## Loss repair times

A destroyed packet becomes a notice at its destination's leaf, and every placement at a NIC with a
missing packet must look for it. Share of the run in that tracking with 2% loss on every link (8.3
million packets, 0.69 million lost), one profile each:

| Structure | Share |
| --- | --- |
| `std::map` | 12% |
| `std::map` behind an open-addressing table of hashes | 12%. Wrong guess: it spared the misses, but the hits' cold tree walks cost as much |
| `std::unordered_map` | 15%: three dependent cache misses for each packet that was not lost |
| `std::unordered_map` behind a counting filter in which a stripe shares a cache line | 9% |

Counting that run's 2.9 million retirements and restorations by link takes another 7%, with a tree or a
hash table. On the main job scaled to 1,024 hosts, all the measuring came to about 2% of the profile.
