# Sharing the health of links, and the scan before a step

## Problem

Each NIC learnt each dead route from its own losses, probed it, and kept it in a table of 512 entries that was scanned for each timer. With 0.5% of the main job's links dead, a NIC has
about 3,300 such routes, and a connection meets each only once. `meridian-field.toml` was stopped after 40 minutes, with 69% of the profile in the timers and that table.
A link that failed between two steps cost the next one 25 us. Times below are the mean step in us, on seeds 1 to 3 unless stated.

## Options for the links of far leaves

| Design | Why not |
| --- | --- |
| A bitmap of every link on each NIC | 128 KiB a NIC, 16 GiB for the main job |
| The ACK names the next dead links on the sender's way | No memory, but only a Latin square has a predictable way, and a short step needs the links before its first packet |
| The ACK rotates through the list | About six ACKs for ten links, and a search for every ACK |
| **A digest and the latest change in the ACK; the list on request** | Chosen. One comparison for each ACK, and two bytes for a link, up to a limit |

A list of one link stays in the connection, so a dead spine allocates nothing on the main job's senders.

## Each change by itself

| Case | Before | Shared links and the scan | ... idle slots for short backlogs, and the Latin square | ... with tail parity |
| --- | ---: | ---: | ---: | ---: |
| Flapping links | 59 to 60 | 48 to 49 | | 44 to 46 |
| Gray links | 49 to 52 | 47 to 50 | | 42 to 43 |
| 5% of the links down, short all-to-all | 134 to 141 | 125 to 131 | 109 | 108 to 109 |
| Dead links, entropy labels | 64 to 68 | the same | | 45 to 46 |

- With 5% down no step after the first loses data. Detours still made those steps take 113 to 117 us, and idle slots 101: the queues of detours cost more than they gained in 80 us.
- The Latin square from 5 stripes a spine, not 8: the later steps of that case take 101 us instead of 104 to 126. On 70 random healthy all-to-alls of 1 to 8 stripes a spine, the square gave 0.986.
  Below 5 it mostly gained nothing, and lost up to 2.7%. From 5 on, one of 27 runs lost 1.6%, and the best gained 23%. The threshold was chosen on those runs.
- On 120 seeds of `survey_steps.py`, which has at most four faulty links that fail in the first step, the scan gives 1.0005 and the lists 0.9993: nothing. On 200 seeds the whole change gives 0.999, with 6 runs over 1.05.
- The scan costs 8 probes and their replies for each NIC and step: 13% more control packets for steps of 2 MB.

## The field job

On 512 hosts with 164 dead links and trains of 2, it takes 1.018 of ideal, 232 processor seconds and 1.65 GiB. The same job without those links and without background loss takes 1.015, 154 s and 1.36 GiB.
That is one pair of runs on a loaded machine, and 1.5 times the time against a target of 1.3. In an earlier profile the filter for background loss took 4%, and the search for detours and the lists 9%;
the rest of the excess is probably the detours' single-packet stripes, the trains that retransmissions split, and their ACKs. On 1,024 NICs with smaller writes, in seconds on one thread of a loaded machine:

| Change | Field | Main job's faults only | Field's slowdown |
| --- | ---: | ---: | ---: |
| Before | 60 | 31 | 1.031 |
| Shared links | 62 | 31 | 1.025 |
| ... and never a detour | 60 | | 1.030 |
| Background loss filters the fast ports' departures; without trains | 43 | 35 | 1.026 |
| With trains, which a detour suspends | 46 | 34 | 1.030 |
| A train's skipped port takes a detour for each stripe | 38 | | 1.025 |

At that size the table did not overflow, and 35% of the profile was the general path of faulty links. The filter uses the same draws, so it changes no result.

## What failed

- **Queries in idle time.** A query keeps the arbiter's timers running, and those timers sent queries: 6.2 million control packets for 0.9. Queries now need traffic.
- **Evicting entries that are not retired first.** Those were the arbiters' own checks, so with a tenth of the links down none was ever found: 1.26 of ideal instead of 1.06.
- **Notices on rotating planes.** A retirement and a restoration 1 us apart arrived in either order, a leaf's NICs then disagreed for good, and their senders requested lists without end: 4.2 of 20 million control packets.
- **Deleting the rule of two reports.** It changes nothing in the survey, and on the field job it retires about as many healthy links as there are dead ones, for 256 R, after spurious losses at the start.
  Without it the field job has 1.6 million trims instead of 2.6, in a comparison that includes other changes. But a gray link under a ring loses 12 to 19 packets instead of 5 to 10, which fails `GrayLinkTest`. It stays.
  Ending that hold-down when the arbiter's loss test loses nothing changed little on 256 hosts (1.023 of ideal against 1.022, and 2% fewer trims), and was not kept.
- **Suspecting the arbiter's port whenever a link's siblings were silent.** Behind 95% loss a write took 59 ms instead of 25. Only a scan does so now.

## Flapping ports

Probation was suspected of the 1.27 times of 0.3.0 beside flaps. On 70 runs with a flapping port, leaf or plane it explains one of the nine that are over 5% slower, and removing it costs 1% on 90 runs, up to 1.53.
That run has two planes and a link that is up for 80% of the time. A test now passes with under 1/n of its probes lost, which repairs it and slows none of the 90.
The worst other run is an incast without trimming that correctly leaves a flapping plane; I suspect that its first burst overflows the seven other ports.

## Healthy links that two reports retire

At full size the field job took 1.020 of its ideal time, with 73% of its packets marked and 0.6% trimmed. At 512 hosts it has 17% and 0.15%: a sixteenth of that traffic stays on its leaf, and relieves the uplinks.
There the rule of two reports retires 149 links beside 164 dead ones. A loss test that loses nothing now ends such a hold-down, but only the first, since a link that corrupts payloads or is slow passes every test.

| 512 hosts, seed 1 | Slowdown | Median ring write, us | Trimmed |
| --- | ---: | ---: | ---: |
| Before | 1.0152 | 6,124 | 0.146% |
| The test ends any such hold-down | 1.0156 | 6,107 | 0.132% |
| ... and detours need credit | 1.0163 | 6,107 | 0.129% |
| ... and there are no detours | 1.0258 | 6,157 | 0.183% |

The medians are the bounds of histogram buckets, 17 us apart.

| Full size, seed 1 | Slowdown | Trimmed | Marked | Bytes a connection |
| --- | ---: | ---: | ---: | ---: |
| Before | 1.0200 | 116 million | 73% | 391 |
| The test ends a first hold-down (chosen) | 1.0159 | 76 million | 67% | 382 |
| ... and detours need credit | 1.0162 | 28 million | 26% | 387 |

The target of 1.015 is 6 us away. The fabric has 0.5% less capacity than the NICs offer, so a detour without credit gains a slot and causes about as many trims. With credit alone the median write ends 50 us later.
A rule between the two is untried, since only a run at full size shows the difference.
