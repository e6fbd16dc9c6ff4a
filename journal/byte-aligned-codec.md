# A byte-aligned codec for the exchange

**Problem.** Packing and unpacking were a fifth of a worker's busy time ([table](where-the-time-goes.md)). The bit-packed format had a branch and a variable shift for nearly every field.
Bytes are not free either: on virtual machines the exchange takes 8 to 13 ms of a round, and its tunnel runs on the same cores.

## Options

Recorded batches of one window of 512 hosts, dealt into batches of 12 stripes as at full size, on one core of a loaded machine, the formats taking turns. For a stripe of 8 packets with its ACK:

| Format | Main job: packing + unpacking, ns | Bytes | Field job: ns | Bytes |
| --- | --: | --: | --: | --: |
| In memory | | 276 | | 377 |
| Bit-packed (0.4.0) | 388 + 333; 470 + 397 | 46.5 | 540 + 483 | 88.6 |
| **Fixed varying bytes, and a list of other changes** | 188 + 124; 226 + 144 | 60.1 | 257 + 171 | 112.9 |

A prototype with a mask of all 64 bytes, packed by SSSE3 shuffles, and 3 bytes for each member's delay, had taken 0.34 of the time for 2.1 times the bytes in an earlier measurement. The chosen format takes 0.43 of the time for 1.3 times the bytes, in portable C++.

What decided its layout, from a histogram of the bytes that differ between consecutive stripes of a batch:

- After the key, both addresses and the packet index are predicted, only 10 bytes of a data stripe and 14 of an ACK change often. Sending those always is cheaper than a mask of 8 bytes.
- In 57% of the main job's stripes all members' delays are multiples of a header's duration, and in 90% there are at most two residues. So a delay is one byte of such units, or else 3 bytes of picoseconds, without a branch. On typical hardware nearly all take 3.

## On 32 machines of 8 cores

The main job with 3/16 of its bytes, without checkpoints; bf2f6697 with each codec, in the order of the columns, row by row:

| | Bit-packed | Byte-aligned | Mask of 64 bytes |
| --- | --: | --: | --: |
| Seconds | 25.6 | 32.1 | 40.0 |
| | 39.2 | 41.9 | 35.1 |
| | 31.2 | 47.8 | 34.5 |
| GB sent | 20.6 | 27.1 | 39.5 |
| Packing over simulating, in CPU time | 0.20 | 0.15 | 0.23 |

The wall times decide nothing: the byte-aligned codec was slower than the bit-packed one in all three rounds, but the worst machine's steal time varied from 25 to 57% between the runs.
So one build held both codecs and changed between them every second of the full job. Over 92 such changes, **a byte-aligned round took 0.98 of the time, with a standard error of 0.02**.
It is kept for its CPU time, which counts on machines that are not stopped by their hosts. The logs for recovery hold the same bytes, so a worker's peak grew from 2.5 to 2.8 GiB in the short job.

**Wrong guesses.** That whole runs in turn could compare codecs on shared hosts. And that the fastest format on one core would pack fastest in a worker: with twice the bytes, copying them into parcels and logs probably cost more than the format saved.
Of the 11% of a worker's CPU time that the benchmark promised, about 5% arrived.
