# Verdicts from records

Replaces the online design of [pace-and-control.md](pace-and-control.md), and the fluid model of [shared links](bugs/incast-verdict-leaf-capacity.md).

## Problem

The verdicts took 4,674 lines and were still wrong both ways. The pace test ran online, so it needed the drain time in every round's status, a notice for each late post, and a hook for each stripe and ACK.
It knew a sender's backlog only from its ACKs, and a post half a round trip late. In 150 random jobs with one failure, its verdict differed from the outside judge's in 15, and 7 were `held` against `broken`.
P4 allowed for faults and shared links with a second, fluid simulator, and was `inconclusive` in 49 of 320 oversubscribed jobs. The main job printed a recovery of 5,851 us, a later fault's dip, above `P3 held`.

## P3

| Option | Result |
| --- | --- |
| Keep the online test, and correct its late posts | Tried before and undone: a checkpoint changed the score |
| The recovery time alone, beside the control | Not built. It passes a stalled tail, and judges no flap |
| Port the outside judge, which needs only each receiver's series and the writes' times | Not built. It has no cost for a packet, but inherits that judge's estimate of a write's progress, which proved to be the error in `PaceTest` |
| Judge each leaf by itself, with its own drain time | Not built. It can only show a pass, and would be a second pace test |
| **Log each write's placements, and replay the step** | Chosen, for steps of up to 2^27 packets. Larger ones get the recovery time, from one byte for each NIC and microsecond |

A leaf logs only after a fault has started, and before that keeps the last 20 us. It judges nothing before the step's end, so a checkpoint or an injection cannot change a result.
A write's backlog is the sum of its later placements, so nothing before the first judged window is needed. A large step's series would be 0.7 GB at full scale, so its leaves judge it themselves.

### Agreement with the outside judge

Random jobs of `survey_recovery.py` with `--control`; a third have a `window` or posts spread over 400 us. The first 150 seeds guided the design, and the other 240 are new.

| Seeds | Design | Equal | One is `inconclusive` | `held` against `broken` | Median difference of the scores |
| --- | --- | ---: | ---: | ---: | ---: |
| 150 | Online | 135 | 8 | 7 | 0.004 |
| 150 | Replay of the pace | 138 | 8 | 4 | 0.00001 |
| 150 | And an estimated offer cannot give `broken` | 140 | 8 | 2 | |
| 150 | And the exact offer | 142 | 7 | 1 | |
| 150 | And the equal share in the control | 143 | 7 | 0 | |
| 234 of 240 | The same | 222 | 10 | 2 | 0.00001 |

Six of the 240 were left out because the transport changed between the two judges' runs.

- **The scores.** A throwaway dump gave the outside judge each write's exact progress. In 12 disputed runs its score then equals the replay's within 0.002; two of them need its cap on a drain time removed, which serves only its estimate. One control differs by 0.007, which I did not trace.
  So `PaceTest` had the blame wrong: the judge's 0.78 is 1.107 with exact progress, as `spray` says. It can now take that progress from packet traces.
- **The two `held` against `broken`.** One is that estimate (0.81 for 0.88). In the other a receiver got 83% of an equal share of its senders, but 173% of its share by backlog.
- **Eight of the nine `inconclusive` against `broken`**, all with posts spread over 400 us: the receiver got an equal share of senders that later writes shared. This rule replaces the fluid queue of `write_overlap`. It costs those verdicts, but without it a failure that only makes two writes overlap is `broken`.

### The end of an all-to-all

Wrong guess: the pace test covers the tail, so the recovery time can keep its low estimate of what the last senders offer. In two of the 150 runs the outside judge failed a tail that the pace passes, and it was right: the senders ran at 85% and at 45% of their capacity.

| Share of a sender | Result |
| --- | --- |
| Equal among its open connections, as in the outside judge | Not built. It fails uneven sizes without any fault, since the transport favors long writes: 356 us in a run whose pace is 0.96 |
| The lesser of that and the share by backlog, summed over the senders first | Failed two overlapping writes: the window starts before the post that takes the share |
| The lesser for each sender, and none if it posts during the window | Passed the control of runs that still fail, so two uneven runs became `broken` that the outside judge rightly has `held` |
| **The same, with the equal share in the control** | Chosen. `broken` then holds under either rule |

The exact tests find misses that the old ones hid. An uneven all-to-all beside a dead link (seed 11) has a pace of 0.80, not 0.87; the outside judge has 0.77. Beside a dead leaf, such runs recover in 390 to 470 us, as their controls do, and need `--control` to be `held`.

The failover script of that job passed only by the old estimate, and fails at that seed until the transport is fixed.

### Large steps

Wrong guess: the recovery time alone is good enough above the limit. A build with a limit of 0 judged the same 384 jobs as if they were large:

| Rule | `held` | Of those, the outside judge has `broken` | Or `inconclusive` | `not_tested` |
| --- | ---: | ---: | ---: | ---: |
| The recovery time decides | 264 | 27 | 49 | 99 |
| It gives `held` only without oversubscription, and without late or dependent writes | 117 | 1 | 1 | 246 |

The rule was chosen on these jobs, and not checked on new ones. Its price is 112 `not_tested` that are rightly `held`, up from 39. The main job meets it, and is `held` at 256, 512 and 1,024 hosts.

**On 500 new jobs without oversubscription that rule failed**: 15 of its 445 `held` were wrong, all by a dip in the tail, and 14 with uneven sizes. It is replaced by a lower bound on the pace.
The exact score needs each sender's backlog. A drain time of the receivers' ports alone is smaller, so it owes more, and needs only the series that the recovery time keeps.
A leaf first judges its receivers by its own drain time, and sends only those that fail to be judged by the largest of all leaves. That avoids a second round.

| Rule, on the 500 jobs | `held` | Of those, exactly `broken` or `inconclusive` | Undecided, but exactly `held` |
| --- | ---: | ---: | ---: |
| The recovery time, under preconditions | 445 | 9 and 6 | 43 |
| **The recovery time and the bound** | 394 | 0 | 79 |

The main job with 256 hosts, typical hardware and a dead plane has a pace of 0.98, and 0.95 with the receivers' drain time. The bound judges flaps, dependent writes and earlier failures too, so the preconditions are gone.
Rejected on paper: `held` only if every window reaches 85% of the capacity, which no lasting failure does in a step's tail.

### Cost

Samples of `perf` in the verdicts' own functions, in one run each on a loaded machine, where a packet took 270 to 380 ns. They omit the inlined hooks: three for each packet, stripe and ACK before, and now one test of a flag, or the log's append.

| Job | Design | ns a packet | Peak RSS, MiB |
| --- | --- | ---: | ---: |
| Main job, 256 hosts: no pace | Online | 5.3 | 401 |
| | Records | 2.2 | 415 |
| step.toml: with the pace | Online | 6.0 | 193 |
| | A table of 8 writes for each NIC, one byte appended at a time | 21.7 | 248 |
| | One table of 64 writes for the leaf, without branches, encoded in a batch | 8.9 | 245 |

The first log was slow because the stripes of eight writes evicted each other. The replay is 3.7 of the 8.9 ns, and runs on one thread.
Faults are indexed by NIC and leaf, and capacities are cached by class of NIC, so neither test scans the faults for each NIC. Faults that start together share one recovery time for the same reason.
With 2,500 dead links, 5% of the run went to a scan of all faults for each retirement of a route. They are now looked up by link.

## P4

The limits are those of a healthy fabric. Faults and other traffic can only make them harder, so a pass is `held` under any of them, which keeps the verdict of an incast beside a dead spine. Only a miss checks the preconditions.
Other traffic is bounded from the plan and the blocks' ends, with no record of it. Comparing a resource's load with the receiver's would call a ratio of 3 to 6 `broken` beside an equal load, so that load is added to the fair-share time instead.

In 400 random incasts, half of them beside a fault or other traffic, the new verdict never contradicts the old: 377 are `held` and 12 `broken` by both. Of the 11 that are now `not_tested`, 9 were `broken` and 2 `inconclusive`.

Released behavior that changed: a miss under a fault that leaves a path, which was `held` or `broken`, is `not_tested`; so is one beside other traffic, or with `overlap`.
The tests of such incasts now state their limits, which are the fair-share times and stall limits that the old model gave for each step.

## Size

2,900 lines, from 4,674; the aim was 2,300. The exact offer, the equal-share rule and the precondition for large steps each removed wrong verdicts, and together take about 250.
