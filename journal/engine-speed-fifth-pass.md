# Simulation speed, fifth pass

**Problem.** The main job should take 0.45 of the time of 0.3.0 (a89cbae) within 22 GiB, and the field job 1.3 times as long as typical hardware.
Trains had been the only large gain, and are opt-in ([stripe-trains.md](stripe-trains.md)). This pass tried what leaves the digest unchanged.
**The main job takes about 0.87, and its memory is unchanged: both targets are missed.**

## How it was measured

Programs ran the main job with 512 hosts on one thread each, and took turns window by window on one core of a loaded Zen 5. Figures are ratios of
CPU time over 40 to 70 windows; two copies of one program differ by up to 2%. Instructions are callgrind's, with AVX2, for a stripe of 8 packets and its ACK.

On that core an instruction of straight code takes 0.13 ns once a loop has over 5,000 of them, and a mispredicted branch 10.6 ns. A stripe took about 1,900 ns, so
its 10,000 to 11,800 instructions explain 70% of the time, and no inlined function of the transport has over 2%. A cut of 1,000 instructions gains at most 7%.

## Each change by itself

| Kept | Gain |
| --- | --- |
| Profile-guided optimization in `make`; see below | 5% |
| A short event loop for a NIC with a running host, no client and no link signal; an entry point for ACKs | 2 to 2.5%, with ideal and with typical hardware |
| Prefetching detour credits and the lists of retired links; pending ACKs chained by hash; a binary search without branches | Field job 8%. The two tables were its largest cache misses, 4% each |
| An unchanged share is not updated; deadlines merged without branches; the member's index from the cached stripe | Main job 3% |
| Cached link seeds for background loss; one lookup of missing packets a stripe. With the row above | Field job 3% |
| The prefetcher's filter of recent stripes gets an epoch | all-to-all.toml 26%, in `perf` samples of one run each; main job nothing |

The last was a bug. A small leaf reuses its stripe indexes in each window, so most arrivals looked as if their state had just been prefetched.

| Dropped | Result |
| --- | --- |
| Members summed in a batch, and committed to the transport and the placement check in one call (commit 8065d8e8) | 490 fewer instructions with the short loop, and equal digests. Under 1% faster with ideal hardware, 6% slower with typical hardware, where a stripe spans several intervals |
| The transport's prefetches listed first, and issued in one burst so that page walks overlap | 4% slower |
| Prefetching about 50 of the NIC object's 70 lines, chosen from its layout | 7% slower; the list probably lacked a used line |
| The whole object in one burst | 1% slower |
| With a profile: no partial training; no SLP vectors, tracer or unrolling; x86-64-v3 | 0%; 0%; 1% |
| Training without late inlining (`-fdisable-ipa-inline`) | Does not link |

## The profile

| Option | Why or why not |
| --- | --- |
| A profile in the repository | GCC matches a function by its control flow and line, and only in its own version, so most commits would lose part of it unnoticed. Not tried |
| **Training in each build** | Only the transport, fabric, NIC and engine are instrumented, in a program without reports or workers. On 32 cores `make build` takes 92 s, where 0.3.0, with less code, took 64 s |

The training costs 250 CPU seconds on the loaded machine. CI pays it once: the installation test's clone uses `PGO=0`. Code that the training does not run
came out worse than without a profile: 10% more instructions in the AVX2 ports. So two of the runs omit AVX-512.

## The result

[docs/performance.md](../docs/performance.md) has the runs with 1,024 hosts on a Zen 3. In their three pairs, the first on a busy host, the main job took
1.09, 0.84 and 0.86 of the time of 0.3.0, and with typical hardware 1.12, 0.85 and 0.92. The field job took 1.47 to 1.53 times as long as typical
hardware, but only 1.21 to 1.28 times its CPU time. With smaller writes, the search for suspects ran 5 s on one thread. Nothing ran at full size.

On one thread of the loaded Zen 5, 14 cases of bench/speed take 1.02 to 2.6 times the CPU time of 9f93114, in one run each; step.toml takes 1.35 times. The worst are a full fabric
with one incast (a third is page faults), 10% loss (37% is the search for suspects), real bytes (over 15% is parity) and a long incast, whose senders are too idle to be prefetched.

## What separates it from the roofline

| Part | Instructions a stripe | Share of the time |
| --- | --- | --- |
| Sending data and ACKs, NIC ports included | 2,900 | 20% |
| Receiving and placing | 2,200 | 17% |
| Building and handling ACKs | 1,500 | 13% |
| Prefetching | 550 | 15% |
| Sorting, switch ports and exchange | 3,700 with AVX2 | 27% with AVX-512 |

Without any transport the job would still take over a quarter of its time, so 0.45 needs a transport at a quarter of its cost. Only fewer events can give that.

Memory, by heaptrack with 512 hosts: each write has 207 bytes in the sender's tables, 43 in the receiver's, 40 in the placement check and about 16 in the ledger and the
queue of turns, or 19 GiB at full size. Packets, headers and sent stripes add 63 KB a NIC, or 8 GiB. The limit of 22 GiB needs a third less of both, and no single item has over 3 GiB to give.

## Dead links in the memory estimate

With 0.5% of the links down the estimate was within 10% at 512 hosts, but with 16% it was 0.61 of the peak. It now counts the records of each dead link at its leaf's NICs,
of each packet that it destroys, and the directories of links. On 256 hosts it predicts 499 and 936 MiB for peaks of 482 and 1,052. Those two runs were not used for the constants.
The second took 7 times as long as the first, over a third of it in the hash tables of lost packets and `SenderExposure`.

## The wrong guesses

- **Batches failed earlier for their scans.** This version had none, and still did not pay: each fragment of a stripe opens and commits a batch.
- **The prefetcher waits for serial page walks.** In one burst its loads took a third of its time; most of the rest is computing their addresses.
