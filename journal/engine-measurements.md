# The cost of the measurements

**Problem.** Metrics, suspects and verdicts took 27 ns a packet in 0.3.0, and the new suspects' search added a serial end to every run.

**Method.** Shares of `perf` samples on a loaded machine without hardware counters. The full main job was profiled for 15 s in its steady state, on 8 threads.
A second profile, with 32 KiB writes, was divided by time to find the serial phases.

| Steady state at full size | Share |
| --- | --: |
| Transport: send 13.4, receive 12.4, ACKs 12.0 | 37.8% |
| Sorting 12.6, switch ports 8.8, NIC ports 4.6 | 26.0% |
| Prefetching NIC state 11.2, NIC event loop 7.2 | 18.4% |
| Exchange between leaves | 8.8% |
| Suspects 2.8, placement check 1.5, other metrics 1.0, verdicts 0.4 | 5.7% |

Outside the packets, the full size has 80 CPU seconds of set-up (three quarters are page faults) and 70 at the step's end, both parallel. The suspects' search was 6 s on one thread.

| Change | Gain by itself |
| --- | --- |
| The links' sampled counters are updated 256 at a time, after a pass of prefetches | 1.52% of the main job's samples to 0.36% (1,024 hosts) |
| The verdicts take the writes' times from the simulated memory at the step's end. A write's post time reuses the storage of its first placement time | 16 bytes a write, or 1 GiB |
| A resource's demands are partitioned up to 8 times before they are sorted | The sort was 2.8% of a job of 16 KiB writes |
| The suspects' search caches the gain of a fit by a hash of its events and their probabilities, and groups events in flat arrays | step.toml's search 4.8 s to 2.6, and the full size's 4.9 s to 2.5, with equal suspects |

The search has three rounds and an assessment, which repeated nearly the same 100,000 fits. The cache halves them, not quarters: once one link of an alternative differs, so do the probabilities behind all later fits.
What remains is the alternative "a dead leaf is all its links", fitted to 12,000 events. Fewer events for each switch and epoch would cut that, but need a survey with sampled logs. Not tried.

## Rejected on paper

- **One NIC run a window, exactly.** A NIC's second half needs the first half of every NIC of its leaf that can send to it. Any of them can, if only a control packet, so no order of the NICs avoids the second load of their state.
- **A window that counts the NIC's latency.** ACKs have no fetch, so typical hardware would get 4.6 us, not 5.2: 13% fewer windows, and none with ideal hardware.
- **Threads within a leaf.** The planes' ports are independent, but are only a third of the work. The NICs share the stripe table, the recorder and the output buffers.

## The suspects' search, again

On step.toml it is 2.9 s on one thread, in 5.5 million trials of 130,000 fits; at full size 3 s, in 500,000 fits of mostly one or two events.
Caching each population's exposure for the union of the events asked so far gave equal suspects, 18% less time on step.toml and nothing at full size, so it was dropped.
The alternatives of one component could run on threads, but the largest is half of them all, and the components depend on each other: about 1.6 times at best.

What paid was fewer events. I had assumed that the limits were needed for accuracy, and had never varied them.

| Change | step.toml | Main job | Field job, 2,048 hosts and 655 dead links |
| --- | --: | --: | --: |
| Before (CPU seconds on a loaded machine) | 2.9 to 4.0 | 2.7 to 3.7 | 8.0 |
| 32 reported events for each switch and epoch, not 256 | 1.0 to 1.5 | 1.0 to 1.6 | 6.5 to 7.6 |
| 32 for each link of a run with many, not 64. With 16 it confirms 651 of the 652, with 12 only 633 | | | 4.1 |
| No second search for a component whose events' probabilities are unchanged, and hashes that ignore rounding errors | 0.9 | 0.9 | 40% fewer trials in later rounds |
| The joined departures in one array. Reverted: its copy took a small lossy run over its limit of 120 MiB | A join of 0.25 s takes about 0.18 | | |

To test the first, 600 survey seeds ran with logs 32 times sparser than usual. With 256, 64 and 32 events they confirmed 75.9%, 75.6% and 76.6% of the lasting faults, and 3 healthy rows each.
The field job's search is still linear in its dead links and on one thread: about 30 s at full size, by extrapolation.
