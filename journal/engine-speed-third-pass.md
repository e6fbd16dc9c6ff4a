# Simulation speed, third pass

**Problem.** The main job took 201 to 273 s on two Zen 3 machines against a limit of 240 s, and one run on a
Zen 5 was stopped after 420 s ([engine-speed-second-pass.md](engine-speed-second-pass.md)). The suspects were page
faults, waits at the barrier and the step's last windows, and the hope was a structural gain. None was found: the
changes that were kept are worth about 9% on the Zen 5 and 1 to 4% on the Zen 3.

## Where the time goes

A log of every 25 windows of one whole run, on 15 threads of the Zen 5, 430 s in all:

| Part | Seconds | Note |
| --- | --- | --- |
| Set-up and the first 25 windows | About 17 | 28 GiB are touched for the first time, which takes 141 s of system time: 5 ms for each MiB |
| Windows 26 to 1,500 | About 380 | 266 to 376 ns a packet on each thread, for the same work; no system time |
| The last 100 windows and the step's end | 33 | 20 s above the steady cost: 67 million completions, and 8 GiB more |
| Waiting at the barrier | 1.5 to 3% of the above | A window's longest leaf takes 5% of the window |

So neither page reclaim nor the barrier makes a host slow; 96% of the memory was on huge pages. The cores do: a loop of
additions ran at 10.4 G instructions a second on every vCPU, whether the other 15 were idle or not, about half
of what such a core should reach, so each vCPU probably shares its core with another tenant. The run of over 420 s was not reproduced.

## The two machines want different things

| Machine | Limit | What helps |
| --- | --- | --- |
| Zen 5 | The other hardware thread is another tenant's, so a stall is lost time | Fewer mispredicted branches and TLB misses |
| Zen 3 | Probably both hardware threads are ours, and one fills the other's stalls | Fewer instructions: about 1% for each 17 of the 1,300 |

Random lines behave as if the host maps the guest's huge pages with 4 KiB pages. In a microbenchmark on the Zen 5, a
prefetch to a new page stalled the thread for 145 ns if it was alone, 50 ns in a burst of 4 and 25 ns in a burst of 16.
The prefetch hint (T0, T1, T2, NTA) made no difference.

## Each change by itself

On the Zen 5, with the binaries taking turns window by window on 16 cores, over 50 to 80 windows of the main job with
4,096 to 16,384 hosts. These are single comparisons, and differences under 2% are noise.

| Kept | Gain |
| --- | --- |
| No branch in a write's largest gap, the port pacer, the plane balancer's counts and the mark sample. GCC had compiled `std::max` to a branch | 4.8% |
| The outbox scatters pointers, then gathers the packets in order with non-temporal stores | 1.8% |
| The pages of 16 inbound batches are touched in one burst | 1.7% |
| The pages of every large buffer are touched in one burst before a pass | 1.3%; 4.6% with the two above |
| The filter of missing packets is prefetched | 7% with entropy labels, 2.7% on step.toml |
| A lossy link runs on the fast ports, and the losses are drawn for their departures | 13% on a ring that loses 10% of its packets, on one thread: 9%, then 5% from inlining the draw |

On the Zen 3, with 8,192 hosts and a quarter of the write sizes, the first five together gave 28.7 s (28.2-28.8) against
28.9 s (27.9-34.2). The shares of the changed functions in its profile fell by about 3.5 points.

| Dropped | Result |
| --- | --- |
| Threads take over a leaf between four phases of its window (commit adf091e) | Waiting in step.toml on 16 threads fell from 19% to 14%, and the leaves got as much slower on the Zen 5. Zen 3: 3% faster on 16 threads, 10% slower on 8, and 5% faster with 4 large leaves a thread, which would be 1% in the main job |
| The NIC prefetcher lists its addresses, then issues them in one burst | 3% slower |
| The same, with only each page's first line in the burst and the rest spread over the arrivals | 2% slower. The listing costs as much as the misses |
| The NIC prefetcher loads groups of 1 to 16 NICs level by level, with no pipeline | Equal |
| A NIC's small queues are allocated together, to share pages | 0.7%, and -0.7% in a second trial |
| A burst over the pages of those queues and the hash table | 2% slower |
| Pending ACKs built in place, the oldest one's time cached, three functions inlined | 0.5% |
| A hash lookup that scans 4 slots without a branch | No change in the profile |
| One counting pass for lanes and times, sorting pointers, without the AVX-512 networks | Equal with AVX2, 2.4% slower with AVX-512 |
| Smaller sorts that fit the L1 cache, tried as leaves of 64 NICs | The same share of the time |
| `-O2`; no SLP vectorizer; flags that favour conditional moves; AVX2 with more inlining | -3 to 2% |
| Profile-guided optimization, on the Zen 3 | 3 to 5%, for a second build and a training run |
| Incast: the NIC prefetcher for a trickle of packets; prefetching idle ports | 0 to 5% on one thread, nothing on 8 |
| Heavy loss: no store-forwarding stall in `forward_packet`, no draw for an outage | Nothing |

## Considered and not built

- **No barrier.** In an all-to-all every leaf needs every other's last window, and the window already equals the
  lookahead, so no leaf can start early. Slack needs shorter windows, whose fixed cost is higher than the wait.
- **One run of each NIC a window**, about 12%. It must be known beforehand which NICs send inside the leaf in the
  first half. Loss reports to an arbiter prevent that, and a wrong guess cannot be undone.
- **Placing a stripe's members in one batch.** Half-window boundaries cut a stripe into about two parts, and ACK
  timers, other stripes of the connection and the recorder's 1 us slots all read the state in between. Estimated at 4%,
  or 9% if the NICs' arrivals were no longer sorted.
- **A port in each word of a vector.** A port holds 10 to 15 packets between runs and takes 7 to 13 new ones, and the
  longest of 8 lanes has 24 to 32, so half of the vector work would be padding. The estimate fell from 13% to 8%.
- **The step's last windows.** Prefetching for completions would save about 1.3%. Their 8 GiB follow from the
  transport's short stripes.
- **10 million writes in 4.7 GiB.** Each is a connection of its own, at about 380 bytes, plus its row.

## The result

Three alternating runs of the main job on a Zen 3 took 200 s (182-203) in 31.8 GiB, against 233 s (230-261) in
37.9 GiB before this pass. Most of that is probably not the engine's: the transport changed at the same time, and
repeats 4.8 million packets where it repeated 87 million ([congestion-control.md](congestion-control.md)). The two
effects were not measured apart on the whole job. 16 threads gave 9.9, 9.9 and 13.2 times the rate of one, so that
target is still met only on some runs, and the goal of 120 s is below this code's floor.

[engine-speed-fourth-pass.md](engine-speed-fourth-pass.md) continues from here.
