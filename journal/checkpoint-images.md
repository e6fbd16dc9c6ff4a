# Images by columns

## Problem

A checkpoint of 16 full-size leaves on 8 cores paused a run for 0.34 to 0.46 s, and slowed the next 3 s of rounds: about 2 s in all. A shorter replay needs more frequent checkpoints.

## Options

One leaf of the main job at 776 us has 51 MB of state, 98% of it in arrays of 8 to 112 bytes an element. The times are zstd's alone, on one core.

| Before zstd -1 | Input | Image | Time |
| --- | --: | --: | --: |
| Nothing | 51.2 MB | 6.2 MB | 87 ms |
| XOR with the previous element, and only the nonzero bytes | 15.7 MB | 6.0 MB | 43 ms |
| Columns, a constant one as one byte (chosen) | 21.6 MB | 3.8 MB | 34 ms |
| The same, as differences | 21.6 MB | 3.9 MB | |
| Columns, and zstd `--fast=5` | 21.6 MB | 4.9 MB | 23 ms |

The codec learns an element's size from the count that an archive writes before each array. Passing the size through the archive would be more direct, but the guess costs only bytes when it is wrong.

An owner also sends three images at a time, and waits for a slice's writeback only while it writes the next, where it had called `fsync` 14 times for each image. Those two changes alone left the time until both copies were on disk at 2.8 to 3.4 s.

On eight machines with all three, a checkpoint paused for 0.19 to 0.32 s and was on disk after 1.7 to 2.9 s, on cores that were a third slower than before. The 40 rounds around one took about 0.5 s longer than others.
The disks wrote 1.2 to 1.9 GB/s, so the guess that they were the limit was wrong. The rest of that time is unexplained; the last machine to finish is usually one whose host withholds its cores.
