# A port in each word of a vector

**Problem.** Sorting and switch ports took 23% of the main job's time with AVX-512, and 25% with AVX2. A port's run has about 12 packets, so most of the work was around them:
counting, copying the held packets in and out, a sorting network with shuffles for each lane, and several branches that depended on one port.

[The third pass](engine-speed-third-pass.md) had dropped this design on paper, expecting half of each vector to be padding. A count in the main job with 512 hosts shows less:

| Data packets in a run, mean | One port | Longest of 4 | Of 8 | Of 16 |
| --- | --: | --: | --: | --: |
| Uplinks | 14.9 | 16.7 | 17.9 | 19.0 |
| Spines | 14.8 | 18.1 | 19.2 | 20.5 |
| Downlinks, first run of a window | 20.9 | 22.2 | 22.7 | 24.6 |
| Uplinks of the field job | 26.3 | 31.6 | 33.9 | 36.1 |

## The design

- A packet is one 64-bit word: 26 bits of time, the salt, two flags and the stripe. Its column gives the port, the plane and the class, so nothing is gathered after the sort.
- Words are ordered as doubles, which gives AVX2 a 64-bit minimum and maximum. Batcher's networks then sort 4 or 8 ports without a shuffle.
- Held packets stay in rows. They join the new ones when a group of ports is loaded, and are not counted or scattered again.
- Start times are computed in 32 bits for two groups at once. Each port's control packets wait in a queue of registers, which one unconditional step for each row rotates.
- The background loss is drawn for a whole row. Only a group with a possible hit goes through the scalar code.
- Anything else rejects the port, which then runs as before. The list of faulty ports and the cables' delays are cached.
- The same scatter and networks order the arrivals of NICs. They replace `VectorPort` and `NetworkSorter`, which had no AVX2 version.

Checkpoints hold the rows as packets, so their format is unchanged and does not depend on the instruction set.

## Each change by itself

The main job with 256 hosts and a dead spine, windows 50 to 120, without LTO or a profile, on a loaded Emerald Rapids. The figures are shares of `perf` samples for the sorter, the ports and the
stripe table's marks, from one run each; two runs of one program differ by about 0.7 points.

| Step | AVX-512 | AVX2 |
| --- | --: | --: |
| Before | 23.2 | 25.0 |
| The matrix for ports | 16.6 | 20.4 |
| A scatter in two loops with a prefetch; no ECN draw behind short queues; the next stage prefetched into L2 | 15.0, 14.2 | 19.5, 20.1 |
| Held rows bypass the matrix; NICs use it; chunks of 32 packets, checked for overflow as a vector | 15.2 | 18.8 |
| The scatter in one loop, in chunks of 128; held packets of NICs before the time range are not sorted | 14.9 | 18.0 |
| The scatter in two loops again | 14.1 | 19.0 |

Two later steps were measured on another base. Timing two groups in one vector left AVX-512 unchanged, and took about 4% off the AVX2 port kernel, relative to the unchanged functions.
The attachment flag, 32 control packets and a known row count for the held rows changed nothing in the main job (18.2 to 18.4, and 22.3 twice), and repaired 400G links.

## The result

CPU time against the commit before, with programs taking turns window by window on one core. The ranges cover two to five comparisons, and single figures are one; the error is about 3%.
The digests are equal. No build with a profile, no AMD processor and no full-size run was measured.

| Scenario | AVX-512 | AVX2 |
| --- | --: | --: |
| Main job, 256 hosts | 0.84 to 0.93 | 0.88 to 0.91 |
| Field job, 256 hosts | 0.87 to 0.92 | 0.94 to 0.95 |
| step.toml | 0.93 to 0.97 | 0.87 to 0.91 |
| The same with 400G links | 0.92 to 0.98 | 0.93 to 0.97 |
| The same with 800G links | 1.00 to 1.01 | |
| The same with links of 10 us | **1.03 to 1.16** | |
| permutation.toml | 0.84 to 0.87 | |
| The same with real payloads | 1.00 to 1.06 | |
| all-to-all.toml | 1.02 to 1.08 | 0.90 to 0.91 |
| gray-ring.toml | 0.90 to 0.91 | |
| moe.toml | 0.97 to 0.99 | 0.98 to 1.08 |
| incast.toml | **1.01 to 1.09** | **1.06 to 1.07** |

The long links have lost the vector code, since their lanes do not fit a matrix. The incast's stages are nearly idle, and each has more state now; the method overstates that, since each turn starts with a cold cache.

Peak memory was 1,743 MiB against 1,741 for 130 windows with 1,024 hosts, and 1,263 against 1,253 for a whole job with 512 hosts and short writes.
The first was 1,775 while the scalar ports kept their buffers from the first windows.

## What failed, and the wrong guesses

- **Fewer instructions in the scatter make it faster.** Four versions, of about 11 to 18 instructions a packet, took 2.5 to 3.3 points. It is bound by stores that miss the L1 cache, and each version had a stall of its own.
  A scalar load from a pending 64-byte store waited for it: 35% of the first version's function. So did a vector load of 32 indices that had just been stored, with 18%.
- **The sort is the cost of sorting.** The networks take about 1 point. Moving words into and out of them takes six times as much.
- **Halving the timing loop would gain 2 points with AVX2.** It gained under 1, since unpacking the times and the control rows' own loop took most of it back.
- **The NICs' sort would gain a point.** With AVX-512 it costs about as much as `NetworkSorter` did. It stayed because it deletes that class and also serves AVX2.
- **Intrinsics are safe from the optimizer.** GCC 12 fused an AVX-512 comparison with the conversion of its mask, spilled the result with `kmovb` and loaded four bytes. The build with ThreadSanitizer
  crashed, and any other could have. `get_bits` now has an explicit move.

These changed nothing measurable, and were dropped: freeing the rows when a stage returns to the scalar ports; requiring two packets a port for the matrix; moving the rows' members to the end of `SwitchPorts`.

## What stands in the way

The share has fallen by about half relative to the rest with AVX-512, and by about a third with AVX2. In points of a later run with AVX-512, whose transport was faster and whose share is 17.7:

| Part | Points |
| --- | --: |
| Scattering, for ports and NICs | 4.8 |
| Writing departures and held rows; the ECN draw's gather is a quarter of it | 4.3 |
| Loading the groups' rows | 2.3 |
| Sorting networks | 1.3 |
| Start times | 1.2 |
| Gathering the NICs' packets, and splitting their held ones | 1.6 |
| Marking and sweeping stripes | 1.1 |
| The rest | 1.1 |

Each hop still writes 16-byte packets that the next one converts and scatters again. Downlinks could write their rows straight into the NICs' matrix, and the NICs could read words,
which would remove an estimated 2.5 points. That was not built. Windows of over about 30 us exceed a word's range of times, and run on the scalar ports.
