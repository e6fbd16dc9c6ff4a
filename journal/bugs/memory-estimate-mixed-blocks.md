# A long write, a window or several blocks hid short writes from the memory estimate

- **Found by** an independent test of [the term for short writes](memory-estimate-short-writes.md): a run was admitted, and then ended with status 3.
- **Cause.** The term took the mean write size over all of a NIC's blocks, the posts of its largest block alone, and none of a block with a `window`.
  It also assumed a connection window of two round trips, but the transport's adds two drain times of a port buffer.
- **Fix.** Each block has its own size. Blocks with the same predecessors that start within a round trip add up, shortest writes first, to the bytes of one round trip.
  A `window` and `Profile::max_window` limit the count. A range of `compute` spreads the hosts as `jitter` does.

| 48 hosts, all-to-all of 16 writes of 64 bytes | Peak, MiB | Estimate over peak before | After |
| --- | ---: | ---: | ---: |
| Before a ring of 32 MB | 218 | 0.32 | 0.88 |
| Beside that ring | 171 | 0.41 | 1.13 |
| `window = 1000` | 241 | 0.37 | 0.88 |
| As 8 concurrent blocks | 214 | 0.51 | 1.03 |

| 200 random jobs of 1 to 8 blocks | Least | 5th percentile | Median | 95th | Most |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before | 0.43 | 0.56 | 0.95 | 1.76 | 2.86 |
| After | 0.60 | 0.76 | 1.04 | 1.76 | 2.86 |

- **Cost.** No constant was fitted. Seven of the 200 rose from below 1.3 times their peak to between 1.3 and 1.4.
- **Wrong guess.** With the old connection window, one job fell from 1.01 to 0.58: the connections of its other blocks had hidden that error.
- **Tests.** `ShortWritesCountWhileTheyAreInFlightTogether` and `ShortWritesOfConsecutiveBlocksDoNotAddUp` in `engine/estimate_test.cpp`, and `test_short_writes_before_a_long_write`.
  The comparison of four planes with one at 30% loss, which 6272697 removed, is restored unchanged: the peaks are 63 to 69 MiB and 30 to 32.
