# The instruction cache, and a profile-guided build

**Problem.** The main job should run 1.3 times as fast as at 9f93114, by changes of structure. A first attempt found none that paid
([engine-structure.md](engine-structure.md)), and commit fcd5ac8 was 15% slower than 9f93114. **The target is still missed:** three more structures
were built, and none paid. A profile-guided build gains about 7%.

## How it was measured

The product's own binaries ran the main job with 512 hosts on one thread each, and took turns round by round on one core of a
loaded Zen 5. A preloaded library found the rounds by counting reads of the clock. Figures are the median ratio of 30 to 70 rounds;
two copies of one binary differ by up to 3%, and the mean of four such comparisons by about 1%. Counts are callgrind's, with AVX2.

## What limits it

A packet misses the simulated 32 KiB instruction cache 21 times. The code that a NIC runs for nearly every stripe is 379 lines of
instructions, spread over 564 lines by about 200 jumps around cold code; the cache has 512.

| Build | Instructions | Lines of hot code | Misses of the instruction cache | Time |
| --- | --- | --- | --- | --- |
| fcd5ac8 | 1,494 | 564 | 20.8 | 1 |
| With a profile of the main job alone | 1,580; it had not run the AVX2 path | 418 | 5.3 | 0.93 |
| With five scenarios and partial training | 1,489 | | 4.1 | 0.94 |

So `make pgo` exists. It is not the default because it compiles everything twice: 16 CPU minutes against 6. Earlier passes had measured 0 to 5%,
with less code. Marking the 200 branches by hand was not tried: they are in 50 files, and many depend on the configuration.

## Tried and dropped

| Structure | Result |
| --- | --- |
| Events in batches of one kind. Several NICs advance in turns, and the fullest of three queues (first members, control packets, timers) runs next, so that its code stays cached | 3.4% slower with one NIC; 3.7 to 6.4% slower with 4 to 32. Probably their data leaves the cache instead |
| A cursor for each open stripe, with a serial number of its pending ACK | 53 instructions fewer; 1 to 2% faster, and nothing with typical hardware |
| ... with the counters of the pace and the evidence too, and the first member in a function of its own | About 55 fewer, and 43 more lines of hot code; 0.7% faster |
| The prefetcher lists its lines, and each arrival loads 6 or 8 of them | Zen 5: 7% slower. Zen 3, with 4,096 hosts on 32 threads: 328 against 330 CPU seconds |
| Two NICs between the prefetcher's levels; the same with the list | Zen 3: 337; 341 to 344 |
| No short stripes at a step's end | About 5%, at a cost in step time: [engine-memory.md](engine-memory.md) |

One small change was kept: members take the placement shortcut while their write's completion waits, unless they can release it.
That concerned 1 to 2 members of each stripe in an all-to-all's last round, and was not timed alone.

Collecting a stripe's members and placing them in one call was estimated at 20 to 60 instructions below the cursor. ACK timers, a full queue
of ACKs and announcements of planes would each have to flush it first, so it was not built. One run of each NIC a window, 8 to 9%, is still the
largest known gain, and still needs a change of the protocol.

## The result

| Main job on 32 vCPUs of a Zen 3, in this order | First round | Second | Third |
| --- | --- | --- | --- |
| 9f93114 | 222 s | 176 s | 169 s |
| d7c75f5, 4,096 hosts and a quarter of the sizes; the same from `make pgo` | 15.9; 14.7 s | 15.4; 14.4 s | 14.1; 13.1 s |
| d7c75f5 | 226 s | 209 s | 215 s |
| d7c75f5, typical hardware | 288 s | 266 s | 280 s |

By the medians the program is 0.82 times as fast as 9f93114. The profile-guided build did not run at full size.

## The wrong guesses

- **The Zen 3 drops the prefetches of a burst.** In the full job the prefetcher has 18% of the samples, and on a slice the first reads of
  prefetched lines have 14% more. But spreading the prefetches gained only what listing them cost.
- **The first cursor was badly compiled.** A tighter one removed a quarter of the delivery loop's instructions, for under 1% of the time.
- **A NIC's object is mostly cold.** By its layout, about three quarters of its 54 lines are read in each interval.
