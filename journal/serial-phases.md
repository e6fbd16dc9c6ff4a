# The time before the first window and after the last

## Problem

The field job wrote its output for 55 to 82 s on one to three cores, against a target of 10 s on eight. Small cases of bench/speed took up to 2.7 times as long as in 9f93114.
[suspects-search-cost.md](suspects-search-cost.md) has the earlier pass.

A replica had the field job's whole fabric and all 5,277 faults, with groups of 32 hosts, writes of 256 KiB and 1 ms of jitter. It needs 6 GiB, and spent 31 s after its last round on four cores.
I saved its evidence, and that of a real full-size run, and replayed the search alone. All times are single runs on four vCPUs of a machine whose other 28 were busy, without LTO or PGO.
Repeats differed by up to 50%.

## The search

| Change | Replica: wall, CPU seconds | Real evidence | 10% loss |
| --- | --- | --- | --- |
| Before | 25 in the run; 38.8, 54.6 in the replay, beside a build | 34.0, 43.9 | 4.7 on one thread |
| Each event's components in a table; exposures by component; a bit for each component of the model; a sorted queue; nested tasks; idle threads fit ahead of the queue | 13.7, 26.4 | | 2.8 on one thread |
| Reports and the join by plane; one logarithm for each distinct probability; cached costs | 9.6, 20.7 | | 2.3; 1.27 on four |
| Merges rejected in parallel; large fits cached, and their starts in parallel; buckets of time | 9.3, 21.5 | 11.4, 28.3 | 1.23 on four |
| Findings and descriptions in parallel | 9.2, 20.9 | 11.4 to 11.5, 28.6 to 29.8 | 1.20 |
| Prefetching along the queue, and its sort by buckets | | 10.9, 27.7 | 1.26 |
| Batches of 16,384 events for each thread, not 4,096 | | 9.7, 25.3; later 14.6, 35.8 under more load | 1.22 |

The parts of one row were measured only together. By phase, on the replica: the join and the reports fell from 3.6 to 0.6 s, the exposures from 1.4 to 0.5, the three greedy passes from 8.4 to 2.0,
the wide components' rivals from 14.8 to 2.9, and the merges from 5.6 to 1.1. The search of the real evidence peaks at 0.8 GB.

suspects.csv is the same for all this evidence, and for 394 new seeds of bench/transport/survey_suspects.py with 883 suspects, on one thread and on five.

I had expected the 5,243 links to be the work. It is one component: the first greedy pass gives the whole fabric a background rate with most of the 244,000 events,
and each attempt to replace it explains those events five more times. Each such pass has up to 930,000 groups, most with one event, so it waits for memory.

| Option | Result |
| --- | --- |
| Tighter bounds on a group's gain | Not built. The fits are heuristic, so another order of evaluation can change the model |
| Idle threads fill the cache of gains ahead of the queue | Chosen, although the earlier pass had rejected it. Additions outdate few gains, because wide groups come before the links. Four threads give only a factor of two |
| The starts of a fit as SIMD lanes | Not built. `find_intervals` is 14% of the CPU time |

## The rest

| Change | Gain |
| --- | --- |
| A faulty link's senders are flat logs, not a hash table | Removes a merge that had been profiled at 12 s, and its allocations. Not timed alone |
| The search starts with the last step's output; the slow writes' causes share their busy periods and run in parallel; the planes of the join run on up to four threads | With the faster search, the output of step.toml takes 0.4 s, not 1.5, and that of a million rows 1.1 s, not 3.4. The peak of a small run on several threads grows by about 35 MiB |
| One `TrafficPlan` in a local run; a compiled format for the saved list | Set-up of a million rows: 2.3 to 1.1 s. Summing a list's loads once removes a part that was profiled at 0.17 s |
| Demands, events and rows are sorted by buckets | The step's end of the main job with 256 hosts and short writes: 1.79 to 1.21 CPU seconds |
| The replay prefetches a batch of placements, and has no hash table of connections | Between ten steps with a flap: 0.69 to 0.51 s, within the noise. The sweep's own time did not change |
| An event sample is searched from the expected index | 0.45 to 0.22 of 7 CPU seconds with 10% loss |
| A control run and a forecast's samples keep no packet logs and search for no suspects | Not timed. The search was 63% of a sample with 112 dead cores |

In one process the last step's output starts only once the engine has released its memory, so the overlap adds nothing to a large run's peak. A sweep's runs keep their suspects, which are documented results.

**Failed:** a branch-free search in `ComponentTable`, which is 5% of the lossy case. It took 0.48 CPU seconds instead of 0.34: the table is not in the cache, and speculation overlaps its misses.

## What stands in the way

- About half of the search's wall time on four cores has at most two busy threads: the grouping of a pass's events, the greedy loop, the fabric's own fit and the table's index.
- The cases of bench/speed now differ from 9f93114 mostly in their windows. At the start of this work step.toml took 1.4 times its CPU time, and the lossy case 1.8 times.
- An incast on the full fabric builds, measures and destroys 131,072 endpoints that are larger than in 9f93114: 850 MiB against 550.
- A run of one short step still joins its complete logs, for 0.07 s on four threads. A smaller log would change suspects.csv.
- The replay for P3 is sequential, and takes about 40 ms in each step of all-to-all.toml with a flap.

## The result

`make build` of 292583e9 against 9f93114 on a quiet machine with 32 vCPUs of an AMD EPYC, three alternating runs. **18 of 24 cases miss the target of 1.2**; the worst ratio fell from 2.7 to 1.9.

| Case | 9f93114, seconds | Now | Ratio | Peak MiB | In 9f93114 |
| --- | --: | --: | --: | --: | --: |
| step/1-thread | 8.32 (8.26-8.40) | 9.35 (9.29-9.74) | 1.12 | 247 | 176 |
| step/16-threads | 0.84 (0.83-0.86) | 1.18 (1.16-1.30) | 1.40 | 367 | 220 |
| permutation/1-thread | 0.68 (0.67-0.69) | 0.69 (0.67-0.73) | 1.01 | 73 | 35 |
| corner/moe | 3.12 (2.96-3.39) | 3.97 (3.90-4.48) | 1.27 | 160 | 83 |
| corner/incast | 1.01 (0.98-1.19) | 1.44 (1.44-1.45) | 1.43 | 166 | 32 |
| corner/entropy | 1.92 (1.74-1.99) | 2.79 (2.72-2.92) | 1.45 | 500 | 251 |
| corner/no-trimming | 1.31 (1.15-1.37) | 1.67 (1.65-1.77) | 1.27 | 334 | 199 |
| corner/10%-loss | 1.58 (1.56-1.62) | 3.00 (2.97-3.17) | 1.90 | 390 | 88 |
| corner/bytes | 0.44 (0.40-0.47) | 0.51 (0.49-0.55) | 1.16 | 234 | 147 |
| corner/million-row-list | 1.89 (1.84-1.99) | 2.56 (2.50-2.69) | 1.35 | 684 | 639 |
| corner/10-million-rows | 2.77 (2.68-5.11) | 3.79 (3.69-4.24) | 1.37 | 4,247 | 4,763 |
| corner/watch-all | 1.31 (1.18-1.45) | 1.62 (1.52-1.94) | 1.24 | 330 | 202 |
| corner/4-threads-a-core | 1.26 (0.94-1.99) | 1.56 (1.50-1.65) | 1.24 | 648 | 407 |
| work/full-fabric-incast | 0.28 (0.21-1.34) | 0.40 (0.37-0.41) | 1.43 | 902 | 588 |
| work/1-step | 0.17 (0.15-0.26) | 0.23 (0.21-0.24) | 1.35 | 111 | 26 |
| work/10-steps | 1.26 (1.23-2.14) | 1.71 (1.37-1.72) | 1.36 | 145 | 27 |
| work/10-steps-flap | 1.46 (1.28-2.01) | 2.28 (1.75-2.29) | 1.56 | 151 | 28 |
| work/100-steps | 12.43 (11.23-18.78) | 16.24 (12.57-16.81) | 1.31 | 139 | 26 |
| work/no-outage | 0.52 (0.43-0.58) | 0.53 (0.48-0.54) | 1.02 | 137 | 37 |
| work/90ms-outage | 0.44 (0.41-0.53) | 0.54 (0.53-0.58) | 1.23 | 116 | 37 |
| scale/1024-nics | 2.81 (2.80-3.09) | 4.35 (4.11-4.40) | 1.55 | 254 | 90 |
| scale/131072-nics | 4.57 (4.53-4.81) | 4.99 (4.84-5.01) | 1.09 | 4,654 | 3,704 |
| main-job/512-hosts | 13.28 (13.14-14.06) | 13.20 (12.79-14.87) | 0.99 | 1,576 | 1,475 |
| main-job/16KiB-writes | 1.11 (1.11-1.24) | 1.47 (1.44-1.49) | 1.32 | 2,964 | 2,737 |
