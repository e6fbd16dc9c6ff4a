# Simulation speed

**Problem.** The first engine ran step.toml at 0.9 M data packets a second on one core, and a slice of the
main job at 1,500 ns a packet on each thread: 15 minutes for the whole on 32 cores. The guess before any
code was 90 ns.

**How it was measured.** The virtual machine has no performance counters and was shared, so one run varied
by 30% and more. Instruction counts are from cachegrind; shares of time are from `perf record`; times
in this entry are single runs unless they say otherwise. docs/performance.md has the repeated ones.

## The wrong guesses

| Guess | Measured |
| --- | --- |
| A miss of the L2 cache costs 15 ns in the L3 cache, and 100 ns beyond | 160 to 215 ns at a working set of 4 MB, and 500 ns at 1 GB (300 ns with huge pages): the L3 cache is shared with other machines, and a TLB miss walks two page tables |
| 4 instructions a cycle at 4 GHz | 2.7 to 3.0 GHz, and 10 to 12 G simple operations a second at best |
| About 500 instructions a packet | 2,068, of which the fabric had half |
| The members of a stripe arrive together, so a NIC can take them in one call | Runs of one stripe are 1.2 packets long in step.toml and 1.9 in the main job: each plane has its own queue order. Dropped. |
| Huge pages gain nothing (two trials) | The trials ran on threads whose heaps grew in steps below 2 MiB, so they got none |

## Each change by itself

| Change | Gain |
| --- | --- |
| Prefetch the chains of dependent loads of the next NICs, one level for each | step.toml 883 to 431 ns a packet; the main job's slice 1,512 to 851 |
| Sort a packet once a stage, and keep waiting packets in lane order. They were half of the 8 sorted elements for each data packet | 2,068 to 1,766 instructions |
| Hints for the receiver's three lookups, with one loop for a stripe's members at the NIC's ports and prefetches for each stripe instead of each packet | 1,766 to 1,631 instructions; 7.0 to 5.6 simulated branch misses |
| Return a placement through a reference. GCC copied `std::optional` through the stack in pieces, and the loads waited for the stores | 29% of the receive path's time; 1,631 to 1,570 instructions |
| Order an all-to-all group by host id, mark stripes while they are cached, prefetch across page boundaries | The exchange and the sweep fell from 11.1% to 9.6% of the time; the total was within the noise |
| Huge pages | On the full fabric with short writes, 54.0 to 48.9 s, and 94 to 40 s of system time (with jemalloc) |
| Prefetch pending ACKs, timers and windows too | The search for a pending ACK fell from 6.3% to 3.1% of the time, for 60 more instructions |
| NICs in blocks of 32, stages that write over their input, unrolled sorts | 1,692 to 1,644 instructions, and four of the window's buffers no longer leave the cache |

## Tried and dropped

- **jemalloc** gives huge pages with one setting, but its size classes took the main job from 35.6 to
  39.5 GiB. The C library does the same through `GLIBC_TUNABLES`, at the price of one `execv`.
- **x86-64-v3** for the whole program: 1,692 to 1,653 instructions. Not worth a dispatch at run time.

## Considered and not built

- **AVX-512 with a plane in each lane**, sorting and queueing the eight members of a stripe together.
  It could replace about 550 instructions by 200, but needs a scalar twin, and the ports are only a quarter
  of the time at scale.
- **One run of each NIC a window** instead of two would halve the 50 cache lines that a NIC loads whatever
  its traffic. It needs to know that no neighbour sends to it in the first half, and link reports make that
  unpredictable; the alternative is rollback.

The profile is now flat: no line has over 2.5% of the time. The fabric has 46% of it, and the transport,
the placement check and the measurements the rest.

## The first miss

The target for the main job was 240 s and 40 GiB. Two runs at bc6037a took 337 and 350 s in 42.5 GiB;
one at f2771ef, with a later transport and on a busier host, 376 s in 41.6 GiB.
[engine-speed-second-pass.md](engine-speed-second-pass.md) continues from there.

- The slices above looked like 240 to 280 s, probably because they end before most of the faults. The whole run sends 0.30
  control packets for each data packet against 0.18 in the slice, and each has a header of its own.
- Near the step's end the outbox of a leaf grew to 32,000 stripes a window instead of 6,000, and its table of
  headers to 100,000 (heap profile of a 512-host run): about 6 GiB at full scale. The likely cause, not
  confirmed, is that the writes' last packets leave in short stripes, each with its own ACK.
- On a quiet machine huge pages gave 4% on the 2,048-host slice (10.6 against 11.1 s), less than the trial
  with jemalloc suggested. Non-temporal prefetches of NIC state gave nothing (10.6 to 11.0 s against 10.0 to
  12.6 s, three runs each).
- Entropy labels are the slowest corner, at 2.2 times the time of source routes. They were not profiled.
