# Simulation speed, fourth pass

**Problem.** Between commits b87fc39 and 88f8230 the transport made the speed cases 7% slower at the median and up
to 22%, and 16 threads ran step.toml 9.6 to 10.0 times as fast as one, against a target of 12
([engine-speed-third-pass.md](engine-speed-third-pass.md)).

## How it was measured

The development machine, a Zen 5, had a load of 20 to 80 on 32 cores. On each of 8 cores, single-threaded copies of the
binaries took turns window by window, with the AVX2 path forced, and each summed its thread's CPU time. The mean ratio of
the 8 cores has a standard error of 0.1 to 0.7%. "Main" is 35 to 50 windows of the main job with 512 hosts. Each turn
starts with a cold L2 cache, so the method overstates prefetching in scenarios that nearly fit in the cache: moe and the incast.
No change below alters a digest.

## Each change by itself

| Kept | Gain |
| --- | --- |
| `SPRAY_FLATTEN` on the transport's four per-stripe entry points, with `gnu::noinline` on their rare callees | Main: 47 instructions a packet, and 5.2% |
| Time buckets as a bit field of the key; one test a port for the peak; a shorter list of stripes to prefetch; one pass over the ports for a full stripe | Main: 62 instructions, but only 1.1% |
| Idle stages are skipped by the caller, 16 packets or fewer need no sort by time, and a sweep waits until a quarter of the table is used | Incast: 15,760 to 13,460 instructions a packet, with the row above. The sweep was 950 of them |
| A heap pop with no branch on the child; no branch in the NIC ports' maximum | Main 1.4%, moe 1.7% |
| `clamp_float`: GCC compiles `std::clamp` with constant bounds to branches | moe 2.4%, measured together with two dropped changes |
| Prefetching paced connections, the uplink balancer's plane states, and the write that an ACK may complete | moe 7.4%; 64 KiB writes 4.0%; main 0.4 to 0.9% slower |
| Prefetching the spine credits, and the ports of a nearly idle stage | moe 3.3%, incast 2.6% |
| Integer arithmetic in `CompactNumber`, pending ACKs built in place, no multiplication for a NIC's lane, a lazy search for a fault's affected sources | Not timed alone; each removed an entry of 0.3 to 1% from the profile |

| Dropped | Result |
| --- | --- |
| Flattening `NicStage::run_timers` with the whole send path | 5.1% slower, and a link of 5 minutes |
| Flattening `NicStage::deliver_packet` | Nothing, for a function of 220 KB |
| `take_turn` as a flattened function of its own | 1.2% slower |
| Flattening in sanitizer builds | The transport compiled in 106 s instead of 46 |
| x86-64-v3 for the whole program | 1.1% |
| No ECN draw behind a queue below the lowest threshold | Main 0.6% slower, step.toml 0.9% faster |
| Buckets that hold pointers; twice the buckets; blocks of 64 NICs; NIC tasks listed without a branch; a header prefetched 3 packets ahead | Within 1.3% either way |
| The NIC prefetcher for a trickle of packets | Incast 18% by the method above, and nothing on 8 threads, where the state stays cached |

## Why 16 threads do not reach 12 times

On the Zen 3, `perf` shows the 16 threads waiting at the barrier for 17 to 26% of the time, evenly through the run;
the serial start and end take about 3%. Sixteen independent single-threaded runs, which share nothing and have no barrier,
took 9.1 to 13.2 s each where one alone took 8.5 s. The slowest of each set took 11.9 to 13.2 s, so an equal split of
the work gives 10.3 to 11.5 times on this machine before any cost of the engine. Probably the host puts two vCPUs on one
core. The guest sees no such topology, and confining the threads to vCPUs 0-15, to the even ones, or to 0-7 and 16-23
changed the time by less than its spread. With two leaves a thread, stealing cannot help: a third leaf on a fast core
takes as long as two on a core that is 1.5 times slower.

## The wrong guesses

- **Instructions in the sort and the ports are time.** On the Zen 5, 4.6% of all instructions gave 1.1%. Calls in the
  transport were the opposite, 3.5% for 5.2%, probably because structures passed through the stack defeat store forwarding.
- **More flattening is better.** It stops paying beyond the transport's own entry points.
- **The incast's idle leaves set its time.** They have most of its instructions, but on 8 threads a third of the time
  or more is waiting for the receiver's leaf.

## The result

Three alternating runs of the main job on a Zen 3 took 205 s (180-220) at commit aabba67 and 219 s (188-250) at 8e534fb.
The host's load fell during the series, so the 4% between the best runs is the better estimate, and it is within the
spread. The transport gained several mechanisms in between; with them the instructions fell from 1,349 to 1,282 a packet.
On that host the slowest of 16 independent runs took only 7 to 9% longer than one alone in the two quiet rounds, and
16 threads gave 11.9 and 12.9 times. That supports the explanation above; nothing in this pass changed the barrier.

At aabba67 GCC leaves `SimulatedMemory::add_placement` as a call for each packet. Forcing it inline was not tried.

Figures that docs/performance.md no longer has: in alternation, the main job took 208 s (205-210) at b2969e8 and
634 s (633-850) at the tag `baseline`; `memcpy` plus XXH3 of 4 KiB blocks reached 7.4 GB/s (7.3-7.6) on a Zen 3.
