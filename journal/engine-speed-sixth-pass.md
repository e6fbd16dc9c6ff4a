# Simulation speed, sixth pass

**Problem.** The main job should take 0.45 of the time of 0.3.0 (a89cbae) within 22 GiB. The [fifth pass](engine-speed-fifth-pass.md) ended at 0.87 with 1,024 hosts,
and had not run at full size. **Both targets are still missed.** This pass measured the full size, and gained a few percent without changing a digest.

## What only the full size shows

One run of 36dcae13 without a profile, on a loaded Emerald Rapids that gave its 32 threads 10 cores. So only its CPU time and memory count.

| Part | CPU seconds | Resident GiB at its end |
| --- | --: | --: |
| Set-up | 22 | 19.9 |
| Windows 1 to 100 | 581 | 25.7 |
| Windows 101 to 1,530 | 7,811 | 28.4 |
| Windows 1,531 to 1,545, in which the writes complete | 159 | 34.5 |
| The last 70 windows | 9 | 34.6 |
| The step's end: verdicts, ideal time and rows | 106 | 34.3 |
| Output, of which 5 s are on one thread | 9 | |

Nothing is hidden there. The kernel has 40 s in all, since nearly all of the heap is on huge pages, and the profile is that of 512 hosts. The machine has no hardware counters.

## Each change by itself

Programs took turns window by window on one core of that machine, with 512 hosts; each figure is one such comparison on another core.

| Kept | CPU time |
| --- | --- |
| The NICs' state is prefetched into L2, not L1. Tested by patching the instructions of one binary | 0.95, 0.96, 0.98, 0.99. On 32 threads of a Zen 3, 0.98 in the median of ten pairs (0.96 to 1.05) |
| Five loads on the send path no longer span recent stores: an `optional`, a route, a sent stripe, a header's bit fields and a packet's fields | 0.95, 0.97, 0.97, 0.99, 0.99, together with the next row, which the main job hardly uses |
| A parity block's data packets take the short path, the decoder searches its newest block first, and it adds a word to its rows without branches | An all-to-all of 16 hosts: 0.94 and 0.96, with the two rows above |
| Real payloads are added with AVX2 | permutation.toml with `payload = "bytes"`: 0.75, with all rows above |

The loads were found by replaying the memory trace of valgrind's lackey through a queue of 56 stores. A stripe had about 12 that no single store covers.
On the Zen 3 the first three rows together took 0.95, 1.04 and 1.08 of the time, for the full fabric with an eighth of the bytes, while the host's load rose. That series shows no gain.

| Dropped | CPU time |
| --- | --- |
| L2 for the fabric's sequential prefetches too | About 1% slower |
| L3 for the NICs' state | 0.97 to 1.00 of L1 |
| AVX-512 and BMI2 for the whole program | 0.99 to 1.05 |
| No unrolling, peeling, unswitching, tracing or alignment, for denser code | 0.99 to 1.02 |
| Every trained block counts as hot (`hot-bb-count-ws-permille=1000`) | Main job 0.99 and 1.02, field job 0.97 and 0.98, for 17% more code |

## Not built

- **Trains whose length adapts to the paths' health.** From 2 of its 6.3 ms on, every NIC of the main job has a retired spine. So at most a third of the stripes would qualify, for at most 5%.
  Trains also cost step time on healthy fabrics, and a change of length within a round has already failed two failover tests ([stripe-trains.md](stripe-trains.md)).
- **One run of the downlinks a window,** repeated for the ports that turn out to have a local packet. Estimated at 3%, and losses and counters would need an undo.
- **Threads inside a leaf,** for jobs with few leaves. The NICs of a leaf share its stripe table and its recorder, whose state depends on their order.
- **Smaller tables.** By heaptrack a write has 203 bytes in the sender's tables, 44 in the receiver's and 40 in the placement check; 16 bytes are 1 GiB.
  The set-up alone takes 19.9 GiB, so 22 GiB would leave 2 GiB for what now takes 14.7.

## The result

The main job on 32 vCPUs of a Zen 3, both programs from `make build`, in this order:

| Seconds | First | Second | Third | Peak GiB |
| --- | --: | --: | --: | --: |
| 0.3.0 | 287.8 | 262.2 | 241.8 | 33.0 |
| cff61242 | 255.7 | 237.9 | 242.6 | 34.4 |

The medians give **0.93**, inside the range of 0.3.0's runs. The digest, 0ec53d07fe61b14f, and writes.csv equal those of 32 machines.

The third run took 6.1 times the limit of 40 s. That limit is an estimate for this protocol: 25 cache lines from memory for each of 2.4 billion stripes, at an assumed 100 GB/s; 1,800 instructions a stripe would take 21 s.
With today's engine the limit is the leaves' 7,293 s of CPU time on 32 cores, or 228 s.

| Part | Seconds |
| --- | --: |
| Set-up | 0.6 |
| 1,614 windows | 236.2 |
| Between the windows | 0.5 |
| The step's end | 3.0 |
| Results and output | 2.1 |

| Window, finished by | 50% of the threads | 90% | The last |
| --- | --: | --: | --: |
| Mean | 141.5 ms | 144.6 ms | 146.3 ms |
| Typical | 145.7 ms | 148.7 ms | 150.4 ms |
| Slowest 1% | 328.9 ms | 337.1 ms | 340.8 ms |

Over the whole windows the threads compute for 96.5% of the time, wait for each other for 3.4%, and are descheduled for 0.1%. The last thread is behind by about half of a leaf's 9 ms.
The slowest windows are probably those in which the writes complete; the trace does not say.

With 2,048 hosts at 8fcef554, in three rounds of which the first had a busy host:

| Ratio of wall times | Target | First | Second | Third |
| --- | --: | --: | --: | --: |
| Typical hardware, to 0.3.0 | 0.55 | 1.04 | 0.93 | 0.93 |
| The field job, to typical hardware | 1.3 | 1.74 | 1.39 | 1.34 |
| Four local workers, to one process | 1.15 | 0.79 | 1.12 | 1.11 |

The cases of bench/speed, at 0377c0ff against 9f93114 in three alternating runs, take 1.1 to 2.7 times as long by their medians. The worst are 10% loss (4.6 s against 1.7), step.toml on 16 threads (1.8 against 0.88),
the list of a million rows (4.4 against 2.2) and one step of all-to-all.toml (0.39 against 0.20). Their CPU times are 1.3 to 1.8 times as long, so a serial part at the end has grown too; it was not profiled.
step.toml on one thread takes 13.9 s against 8.5. 9f93114 did not run the hour's job or typical hardware with today's scenarios.

## What stands in the way

The threads are busy, so each needs less to do. With inlined functions resolved, the profile of the steady state is flat: its most expensive instruction has 0.7%.

| Part | Share of the time |
| --- | --: |
| Sorting, switch ports and the exchange | 33% |
| Sending data and ACKs, NIC ports included | 19% |
| Receiving and placing | 17% |
| Prefetching NIC state | 14% |
| Building and handling ACKs | 12% |

A stripe with its ACK takes 11,900 instructions with AVX2. The fabric's third is 0.29 of 0.3.0's time, so 0.45 needs everything else at about a quarter of its cost.

## The wrong guesses

- **The full size has a large serial part, or waits at the barrier.** It has neither.
- **`-fprofile-partial-training` keeps untrained code optimized for speed.** It compiled a new byte loop for size, and real payloads took 3.4 times as long until the loop had explicit vectors.
  Time a new path in the profile-guided build.
