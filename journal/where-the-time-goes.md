# Where the time goes

## Method

Set `SPRAY_TIMING_DIRECTORY` to an existing directory for the coordinator and every worker, collect the files, and run `bench/cluster/time_table.py DIR`.
The trace has the wall and CPU time of each engine thread in each round, and /proc/stat five times a second.

- A round lasts from the moment when the last owner finished computing in the previous round to the same moment in this one, so the rounds add up to the run.
- The machines' clocks differ by milliseconds. Each machine's median lag at the start of a round is taken for its offset, which hides a constant difference in latency.
- A thread's CPU time excludes steal time, so its wall time in a leaf less its CPU time is the time for which the hypervisor or the kernel withheld its core.
- The limit is the leaves' CPU time in that run, without packing, divided by all cores. It assumes today's engine, and no exchange, barrier, checkpoint or output.

## Questions for 32 machines of 8 cores

Local workers have neither a tunnel nor a hypervisor that withholds cores, and one machine lacks the memory or the time for the last three.

1. The main job's table: are the machines busy, waiting for the slowest, or waiting for the exchange?
2. Does `scenarios/meridian-field.toml` stay within 1.015 of ideal at full size, and in the memory that `spray check` predicts?
3. Does `scenarios/campus.toml` finish every write, within 1.03 of ideal and 180 s?
4. Does the 30-day forecast of `scenarios/meridian-month.toml` reach 10% in 30 minutes, and what does it answer?

## The main job on 32 machines of 8 cores

`make build` of 175314dd, default options, one run. The machines are virtual (AMD EPYC), share hosts, and tunnel their network through their own cores; one also coordinates.

104.8 s on 32 workers of 8 threads, 4.8 times the limit of 21.7 s: the leaves' 5555 s of CPU time, without packing, on all 256 cores. The owners sent 134.2 GB.

| Part | Rounds | Time |
| --- | --: | --: |
| start-up | 1 | 1.2 s |
| window | 1604 | 90.3 s |
| checkpoint | 9 | 3.8 s |
| recovery or move | 2 | 3.9 s |
| step boundary | 1 | 1.3 s |
| results and output |  | 4.3 s |

| Phase, finished by | 50% | 90% | The last | Long tail |
| --- | --: | --: | --: | --: |
| Start-up | 811.9 ms | 1.00 s | 1.22 s | 214.5 ms |
| Mean round: exchange | 7.5 ms | 10.7 ms | 15.3 ms | 4.6 ms |
| Mean round: computing | 31.2 ms | 41.9 ms | 56.3 ms | 14.4 ms |
| Typical round: exchange | 6.0 ms | 8.7 ms | 12.5 ms | 3.8 ms |
| Typical round: computing | 30.5 ms | 40.5 ms | 50.5 ms | 10.0 ms |
| Slowest 1% of rounds: exchange | 20.2 ms | 32.8 ms | 42.1 ms | 9.3 ms |
| Slowest 1% of rounds: computing | 72.0 ms | 102.6 ms | 173.9 ms | 71.3 ms |
| Mean checkpoint: pause | 198.3 ms | 262.7 ms | 360.7 ms | 97.9 ms |
| Mean checkpoint: both copies on disk | 1.38 s | 2.01 s | 3.12 s | 1.12 s |
| Results, from the last window | 1.85 s | 2.09 s | 2.10 s | 10.5 ms |
| Output, on the coordinator |  |  | 3.44 s |  |

| The owners' threads, up to each round's 90% | Share |
| --- | --: |
| Simulating | 31.0% |
| Packing and unpacking | 8.4% |
| Descheduled in a leaf: steal time or preemption | 7.2% |
| Waiting for the exchange | 18.9% |
| Waiting for the machine's other threads | 11.3% |
| Waiting for slower machines | 23.2% |

| Share of a machine's cores, over all rounds | 50% | 90% | Highest |
| --- | --: | --: | --: |
| Sending and receiving: the socket threads | 2.6% | 3.1% | 3.5% |
| The kernel, for all processes | 7.8% | 8.7% | 10.0% |
| Steal time | 1.9% | 10.7% | 23.4% |
| Idle | 55.1% | 61.9% | 63.3% |
| Waiting for the disk (iowait) | 0.2% | 0.2% | 0.2% |
| Writes and fsync, in the background | 0.5% | 0.8% | 1.0% |

| Why the last owner was behind the mean one | A round | In all |
| --- | --: | --: |
| Its last thread was descheduled: steal time or preemption | 12.9 ms | 20.6 s |
| That thread woke late, or the main thread did | 2.0 ms | 3.1 s |
| More CPU time for a packet: a slower machine | 5.4 ms | 8.7 s |
| More work | 0.6 ms | 0.9 s |
| Its input came later | 2.6 ms | 4.2 s |

32 machines were last at least once. The most frequent ones' shares of the rounds, with their steal time: 16% (3%), 15% (9%), 14% (24%), 11% (13%), 8% (16%).

**It is the tail.** The median owner has finished a round after 31 ms and the last after 56. The last one is usually a machine of which the hypervisor has stopped one core, and every machine had that turn. The disk and the sockets matter little.
Replaying the trace's computing times with an exchange of 7.5 ms gives the measured rounds within 5%. With half windows and one half of slack it gives 46 ms instead of 56, and quarters gain nothing more.
The two moves of leaves did not pay: a round took 46 ms before them, and 69 and 61 ms after, with up to 28 leaves on a machine.

In one process the same job took 8,697 s of CPU time, on a loaded development machine and without the profile, and gave the same digest and writes.csv.

### Half windows

0429b791 [pipelines](pipelined-round.md) the rounds in half windows. On the same machines, twenty minutes later, the worst of them lost 29 to 47% of their time.

| Mode, in the order of the runs | Result |
| --- | --- |
| Off, on, off, on: the first 22 s, without checkpoints | 64, 70, 75 and 115 ms a round. The hosts' drift exceeds the effect |
| `auto`, the whole job | 108 s. 1,270 of 1,603 rounds were pipelined. Across its 38 switches a pipelined round took 0.92 of the time, a figure that the selection favours |

The tasks took 9 to 14% more CPU time, and the owners sent 13% more. The replay had promised 0.82, but it charged nothing for the halves.

## Hard cases

The same machines and build, one run each. None had run at full size before.

| Job | Time and limit | Slowest write over ideal | What only the full size showed |
| --- | --- | --- | --- |
| `meridian-field.toml` | 297 s; 48 s | 1.020 | The coordinator wrote the output for 82 s, 66 of them after the rows, in the search among 5,277 faults. About 4,900 dead links were reported as `flapping`. After the moves, the last owner was last through more work, by 30 ms a round |
| `campus.toml` | 375 s; 103 s | 1.150; at 2,048 hosts it had been 1.026 | All 73 sampled writes that ended after 6,400 us were from or to the first NIC of a pod, which is its arbiter. None of the 16 lossy core links was a suspect. One move kept only 1,231 of 2,048 leaves, and stalled for 12 s |

The field job's queues saturate only at full size, so a further run on 16 machines each has to show: does restoring falsely retired links bring it within 1.015, and does limiting the detours help?
Both took 1.016 of ideal. Restoring the links took the trims from 116 to 76 million, and limiting the detours to 28 million. Without checkpoints and rows, 16 machines needed 294 and 330 s, no more than 32 had.

## Questions for the release

1. On 32 machines: the main job's table again, the slowest write of the main job, of typical hardware, of the field job and of the campus.
2. Do the files of a run with an injected fault, a power loss, a pause, a partition and a destroyed coordinator equal an undisturbed run's, and what does the power loss add?
3. On 1,000 machines of one core: the main job's table, through a lost worker. No smaller cluster has the three hops and the tail of 512 owners.

## The release: the main job on 32 machines of 8 cores

`make build` of 2d172e06, default options, one run. The digest and writes.csv equal one process's.

168.7 s on 32 workers of 8 threads, 5.9 times the limit of 28.8 s: the leaves' 7370 s of CPU time, without packing, on all 256 cores. The owners sent 150.7 GB.

| Part | Rounds | Time |
| --- | --: | --: |
| start-up | 1 | 1.1 s |
| window | 1595 | 146.1 s |
| checkpoint | 10 | 6.5 s |
| recovery or move | 9 | 10.2 s |
| step boundary | 1 | 0.9 s |
| results and output |  | 4.0 s |

The longest recoveries or moves: 2.91 s, 2.87 s, 1.97 s, 1.84 s, 171.4 ms.

| Phase, finished by | 50% | 90% | The last | Long tail |
| --- | --: | --: | --: | --: |
| Start-up | 745.2 ms | 885.5 ms | 1.07 s | 188.9 ms |
| Mean round: exchange | 13.0 ms | 23.2 ms | 35.3 ms | 12.1 ms |
| Mean round: computing | 37.1 ms | 61.1 ms | 91.6 ms | 30.5 ms |
| Typical round: exchange | 16.3 ms | 22.9 ms | 29.9 ms | 7.0 ms |
| Typical round: computing | 41.1 ms | 62.1 ms | 83.4 ms | 21.2 ms |
| Slowest 1% of rounds: exchange | 54.0 ms | 98.4 ms | 147.5 ms | 49.2 ms |
| Slowest 1% of rounds: computing | 108.1 ms | 179.5 ms | 289.3 ms | 109.8 ms |
| Mean checkpoint: pause | 267.7 ms | 398.4 ms | 521.4 ms | 122.9 ms |
| Mean checkpoint: both copies on disk | 1.45 s | 3.17 s | 4.79 s | 1.62 s |
| Results, from the last window | 1.59 s | 1.75 s | 1.77 s | 22.7 ms |
| Output, on the coordinator |  |  | 3.14 s |  |

| The owners' threads, up to each round's 90% | Share |
| --- | --: |
| Simulating | 25.7% |
| Packing and unpacking | 6.2% |
| Descheduled in a leaf: steal time or preemption | 8.2% |
| Waiting for the exchange | 25.5% |
| Waiting for the machine's other threads | 8.1% |
| Waiting for slower machines | 26.1% |

| Share of a machine's cores, over all rounds | 50% | 90% | Highest |
| --- | --: | --: | --: |
| Sending and receiving: the socket threads | 2.3% | 2.8% | 3.3% |
| The kernel, for all processes | 6.7% | 7.5% | 9.3% |
| Steal time | 8.6% | 14.6% | 18.9% |
| Idle | 57.3% | 75.2% | 80.0% |
| Waiting for the disk (iowait) | 0.1% | 0.2% | 0.3% |
| Writes and fsync, in the background | 0.5% | 0.9% | 0.9% |

| Why the last owner was behind the mean one | A round | In all |
| --- | --: | --: |
| Its last thread was descheduled: steal time or preemption | 21.2 ms | 33.8 s |
| That thread woke late, or the main thread did | 9.7 ms | 15.5 s |
| More CPU time for a packet: a slower machine | 6.0 ms | 9.5 s |
| More work | 1.0 ms | 1.6 s |
| Its input came later | 12.9 ms | 20.6 s |

32 machines were last at least once. The most frequent ones' shares of the rounds, with their steal time: 11% (14%), 9% (10%), 8% (16%), 7% (10%), 7% (14%).

**It is still the tail, and the target of 35 s is missed.** These machines were worse than the first: the median one lost 8.6% of its time against 1.9%. The earlier build did not run on them,
so the measurement shows neither a gain nor a loss of the half windows and the new planner. The four moves stalled it for 9.6 s. In a pipelined round, "woke late" can also hold the wait for the other owners' first halves.

The other runs on these machines:

| Job | Machines | Time | Slowest write over ideal | Remarks |
| --- | --: | --- | --- | --- |
| `campus.toml` | 32 | 484 s; its limit is 121 s | 1.008 | P3 held. The suspects lack the 16 lossy core links, the dead core and the dead leaf |
| `meridian-field.toml`, no checkpoints | 15 | 418 s, about 55 of them output | 1.016 | P3 inconclusive. 5,210 links are confirmed as `down`. The workers' peaks add up to 114 GiB, where `spray check` gives 41 for one process |
| `hardware.preset=typical`, no checkpoints | 8 | 341 s | 1.011 | P3 held. The suspects lack the four slow links |

The month of `meridian-month.toml` ran on the first machines and build: 1,040 s for 10 samples, with a half-width of 5.6%.

### Failures

One run had an injected fault and four failures. Its digest and CSV files equal an undisturbed run's.

| Failure | Cost |
| --- | --- |
| An owner loses its power, 13 s after the last checkpoint's state | A stall of 6.6 s; the target is 5 |
| A worker is paused for 10 s | No new epoch: it had no leaves |
| Three owners are cut off for 12 s | They were declared lost only after 7.5 s. They held both copies of an image, so the run went back to time 0 until one returned |
| The coordinator's machine is destroyed; the same command with `--resume` runs on another, with an empty directory | 55 s until the first epoch, of which 30 are the wait for the 32nd worker, which had been on that machine |

## The release: the main job on 500 machines of one core

A request for 1,000 machines was refused, and 500 was the largest size. One of them only coordinated, and 457 were owners. An owner lost its power at full traffic, which stalled the run for 2.4 s. The files equal the 32 machines'.

135.7 s, 10.2 times the limit of 13.3 s: the leaves' 6,625 s of CPU time on 499 cores. 0.3.0 had taken 98 s on 512 other machines, and 73 to 84 s on 1,000.

`time_table.py` takes a spare that replays beside a slow owner for a late owner, which made the mean exchange negative. The tables below therefore leave out the rounds within three of one that had a replica; the script does not do that yet.

| Part | Rounds | Time |
| --- | --: | --: |
| start-up | 1 | 1.5 s |
| window | 1260 | 95.0 s |
| checkpoint | 16 | 2.1 s |
| beside a replica, or with changed owners: 178 handovers and the loss | 338 | 27.7 s |
| step boundary | 1 | 0.5 s |
| results and output |  | 8.8 s |

| Phase, finished by | 50% | 90% | The last | Long tail |
| --- | --: | --: | --: | --: |
| Start-up | 801.9 ms | 1.08 s | 1.49 s | 409.0 ms |
| Mean round: exchange | 10.1 ms | 16.3 ms | 32.1 ms | 15.8 ms |
| Mean round: computing | 22.4 ms | 32.2 ms | 75.4 ms | 43.2 ms |
| Typical round: exchange | 9.5 ms | 14.9 ms | 29.8 ms | 14.9 ms |
| Typical round: computing | 21.7 ms | 30.7 ms | 67.9 ms | 37.3 ms |
| Slowest 1% of rounds: exchange | 15.0 ms | 32.3 ms | 60.3 ms | 27.9 ms |
| Slowest 1% of rounds: computing | 31.1 ms | 54.5 ms | 232.4 ms | 177.9 ms |
| Mean checkpoint: pause | 16.0 ms | 27.3 ms | 82.8 ms | 55.6 ms |
| Mean checkpoint: both copies on disk | 193.8 ms | 329.9 ms | 595.3 ms | 265.4 ms |
| Results, from the last window | 3.17 s | 3.63 s | 3.79 s | 158.0 ms |
| Output, on the coordinator |  |  | 5.54 s |  |

| The owners' threads, up to each round's 90% | Share |
| --- | --: |
| Simulating | 26.8% |
| Packing and unpacking | 5.3% |
| Descheduled in a leaf: steal time or preemption | 4.7% |
| Waiting for the exchange | 34.6% |
| Waiting for slower machines | 28.6% |

The median machine spent 3.7% of its time in the socket threads and 0.3% in writes to disk.

| Why the last owner was behind the mean one | A round | In all |
| --- | --: | --: |
| It was descheduled: steal time or preemption | 35.8 ms | 45.1 s |
| More CPU time for a packet: a slower machine | 2.3 ms | 2.9 s |
| More work | 3.2 ms | 4.1 s |
| Its input came later | 10.4 ms | 13.1 s |

316 machines were last at least once, and none in more than 3% of the rounds.

## What stands in the way

| Machines | Time | Limit | What holds it |
| --- | --: | --: | --- |
| [One of 32 cores](engine-speed-sixth-pass.md#the-result) | 243 s | 228 s | The threads compute for 96.5% of a window, so only a cheaper packet helps |
| 32 of 8 cores | 105 and 169 s | 22 and 29 s | Every one of 1,600 rounds waits for the core that is stopped longest at that moment |
| 500 of one core | 136 s | 13 s | The same: 90% of the owners have finished after 32 ms of 75 |

No assignment of leaves can help much, because the last machine changes from round to round. On 32 machines, 90% of the owners need 42 to 61 ms a round, which is still 67 s or more in all.
On 500 machines, repeating each leaf on a second one (`--recovery replicas`) is the remedy that the table suggests; it needs twice the machines, and was not measured here.

## Before the seventh pass: one machine

`make build` of bf2f6697, the main job at full size on 32 vCPUs of an Emerald Rapids, one run, beside compilers from its second minute on. It took 394 s, 1.2 times the limit of 329 s: the leaves' 10,512 s of CPU time on 32 cores.
The same source takes 228 s on a quiet machine of another type.

| Part | Seconds |
| --- | --: |
| Set-up | 0.8 |
| 1,610 windows | 384.4 |
| Between the windows | 0.7 |
| The step's end | 5.2 |
| Results and output | 3.4 |

| Window, finished by | 50% of the threads | 90% | The last |
| --- | --: | --: | --: |
| Mean | 230.9 ms | 235.9 ms | 241.9 ms |
| Typical | 231.3 ms | 236.6 ms | 238.6 ms |
| Slowest 1% | 574.8 ms | 584.4 ms | 589.1 ms |

In the windows the threads computed for 85.4% of the time, were descheduled for 11.1%, and waited for each other for 3.5%. So each needs less to do. Eight seconds of `perf record`, by function after inlining:

| Part | Share |
| --- | --: |
| Sorting and switch ports | 23.6% |
| Receiving, placing and building ACKs | 22.0% |
| Sending and timers | 17.3% |
| Prefetching NIC state | 12.0% |
| Building and receiving batches | 8.9% |
| Handling ACKs | 8.6% |

## Questions for 32 machines of 8 cores, during the seventh pass

1. The main job's table for bf2f6697.
2. Which codec gives the shortest round: the bit-packed one, the byte-aligned one, or one with twice the bytes? Loopback has no tunnel, so it cannot price a byte.
3. What does a stall after a power loss, and that of a move, consist of? A local barrier is far shorter than the machines'.
4. How long does the field job's output take at full size, and in what?

## Before the seventh pass: 32 machines of 8 cores

`make build` of bf2f6697, default options, one run. The digest equals one process's. It was measured after the work had begun, from the table above and 0.4.0's.

160.7 s on 32 workers of 8 threads, 5.6 times the limit of 28.9 s: the leaves' 7390 s of CPU time, without packing, on all 256 cores. The owners sent 151.2 GB.

| Part | Rounds | Time |
| --- | --: | --: |
| start-up | 1 | 1.2 s |
| window | 1596 | 141.2 s |
| checkpoint | 9 | 5.1 s |
| recovery or move | 5 | 7.7 s |
| step boundary | 1 | 0.8 s |
| results and output |  | 4.7 s |

The longest recoveries or moves: 4.07 s, 2.31 s, 1.17 s, 85.1 ms, 84.1 ms.

| Phase, finished by | 50% | 90% | The last | Long tail |
| --- | --: | --: | --: | --: |
| Start-up | 796.3 ms | 1.00 s | 1.17 s | 172.6 ms |
| Mean round: exchange | 14.2 ms | 21.0 ms | 32.1 ms | 11.1 ms |
| Mean round: computing | 37.4 ms | 56.5 ms | 88.5 ms | 32.0 ms |
| Typical round: exchange | 15.1 ms | 21.5 ms | 29.7 ms | 8.2 ms |
| Typical round: computing | 38.1 ms | 57.9 ms | 82.9 ms | 25.0 ms |
| Slowest 1% of rounds: exchange | 38.6 ms | 52.2 ms | 85.8 ms | 33.6 ms |
| Slowest 1% of rounds: computing | 103.7 ms | 144.2 ms | 244.7 ms | 100.4 ms |
| Mean checkpoint: pause | 256.1 ms | 346.3 ms | 457.1 ms | 110.8 ms |
| Mean checkpoint: both copies on disk | 1.43 s | 2.70 s | 5.03 s | 2.33 s |
| Results, from the last window | 1.82 s | 2.13 s | 2.14 s | 11.0 ms |
| Output, on the coordinator |  |  | 3.42 s |  |

| The owners' threads, up to each round's 90% | Share |
| --- | --: |
| Simulating | 26.5% |
| Packing and unpacking | 6.5% |
| Descheduled in a leaf: steal time or preemption | 8.3% |
| Waiting for the exchange | 26.8% |
| Waiting for the machine's other threads | 8.4% |
| Waiting for slower machines | 23.6% |

| Share of a machine's cores, over all rounds | 50% | 90% | Highest |
| --- | --: | --: | --: |
| Sending and receiving: the socket threads | 2.3% | 2.6% | 2.7% |
| The kernel, for all processes | 6.5% | 7.5% | 8.5% |
| Steal time | 6.1% | 20.0% | 26.1% |
| Idle | 57.1% | 64.7% | 80.1% |
| Waiting for the disk (iowait) | 0.1% | 0.2% | 0.4% |
| Writes and fsync, in the background | 0.4% | 0.6% | 1.4% |

| Why the last owner was behind the mean one | A round | In all |
| --- | --: | --: |
| Its last thread was descheduled: steal time or preemption | 21.3 ms | 34.1 s |
| That thread woke late, or the main thread did | 10.6 ms | 17.0 s |
| More CPU time for a packet: a slower machine | 6.4 ms | 10.2 s |
| More work | -1.0 ms | -1.6 s |
| Its input came later | 10.4 ms | 16.6 s |

31 machines were last at least once. The most frequent ones' shares of the rounds, with their steal time: 14% (26%), 11% (21%), 9% (22%), 8% (12%), 8% (15%).

The answer to question 2 is in [byte-aligned-codec.md](byte-aligned-codec.md), and that to question 3 in the entry on the catch-up. The coordinator's trace of the field job was lost when the files were copied, so question 4 was repeated below.

## Questions for 32 machines of 8 cores, after the seventh pass

1. The main job beside 0.4.0, alternately on the same machines, with a program between the runs that only computes and waits at a barrier. The table again.
2. How long do a power loss, a silent loss and a move stall it?
3. How long does the field job's output take?

## After the seventh pass: 32 machines of 8 cores

`make build` of 9c4328cb and of 0.4.0, in this order on the same machines. Between the runs, a probe computed for 14 ms on each thread and then waited at a barrier of one-byte messages, 100 times.

| | Probe, ms a round | 0.4.0 | Probe | 9c4328cb |
| --- | --: | --: | --: | --: |
| First | 52 | 148.6 s | 56 | 171.3 s |
| Second | 94 | 179.3 s | 74 | 181.7 s |
| Third | 87 | 184.2 s | 91 | 165.4 s |

The last probe took 82 ms. **The medians give 0.96, within the hosts' drift; the target was 0.8.** The leaves' CPU time fell from 7,077 to 5,643 s in the third pair, and packing by half, but a round took 93 ms against 97.
That is about the probe's time, which exchanges no data. The owners send 17% more, and whether that takes back a part of the gain is not known. The third run:

163.8 s on 32 workers of 8 threads, 7.4 times the limit of 22.0 s: the leaves' 5643 s of CPU time, without packing, on all 256 cores. The owners sent 174.9 GB.

| Part | Rounds | Time |
| --- | --: | --: |
| start-up | 1 | 1.1 s |
| window | 1591 | 148.6 s |
| checkpoint | 12 | 6.9 s |
| recovery or move | 7 | 3.7 s |
| step boundary | 1 | 0.8 s |
| results and output |  | 2.7 s |

The longest recoveries or moves: 1.02 s, 992.1 ms, 637.0 ms, 522.8 ms, 203.8 ms.

| Phase, finished by | 50% | 90% | The last | Long tail |
| --- | --: | --: | --: | --: |
| Start-up | 631.5 ms | 806.8 ms | 1.13 s | 325.5 ms |
| Mean round: exchange | 19.4 ms | 29.0 ms | 40.8 ms | 11.8 ms |
| Mean round: computing | 41.4 ms | 63.4 ms | 93.4 ms | 30.0 ms |
| Typical round: exchange | 18.2 ms | 26.1 ms | 35.3 ms | 9.2 ms |
| Typical round: computing | 41.9 ms | 63.7 ms | 86.9 ms | 23.2 ms |
| Slowest 1% of rounds: exchange | 47.6 ms | 66.3 ms | 116.2 ms | 49.9 ms |
| Slowest 1% of rounds: computing | 96.8 ms | 138.9 ms | 271.9 ms | 133.0 ms |
| Mean checkpoint: pause | 245.7 ms | 354.4 ms | 453.0 ms | 98.7 ms |
| Mean checkpoint: both copies on disk | 1.35 s | 2.50 s | 3.81 s | 1.31 s |
| Results, from the last window | 1.57 s | 1.76 s | 1.80 s | 43.3 ms |
| Output, on the coordinator |  |  | 1.67 s |  |

| The owners' threads, up to each round's 90% | Share |
| --- | --: |
| Simulating | 20.4% |
| Packing and unpacking | 3.2% |
| Descheduled in a leaf: steal time or preemption | 7.9% |
| Waiting for the exchange | 31.2% |
| Waiting for the machine's other threads | 8.5% |
| Waiting for slower machines | 28.7% |

| Share of a machine's cores, over all rounds | 50% | 90% | Highest |
| --- | --: | --: | --: |
| Sending and receiving: the socket threads | 2.5% | 3.0% | 3.1% |
| The kernel, for all processes | 6.8% | 8.1% | 9.0% |
| Steal time | 8.4% | 21.4% | 27.4% |
| Idle | 62.5% | 72.7% | 76.2% |
| Waiting for the disk (iowait) | 0.1% | 0.2% | 0.4% |
| Writes and fsync, in the background | 0.7% | 1.2% | 1.8% |

| Why the last owner was behind the mean one | A round | In all |
| --- | --: | --: |
| Its last thread was descheduled: steal time or preemption | 21.4 ms | 34.1 s |
| That thread woke late, or the main thread did | 9.2 ms | 14.6 s |
| More CPU time for a packet: a slower machine | 7.4 ms | 11.8 s |
| More work | -1.1 ms | -1.8 s |
| Its input came later | 11.7 ms | 18.6 s |

32 machines were last at least once. The most frequent ones' shares of the rounds, with their steal time: 12% (19%), 12% (27%), 9% (24%), 6% (8%), 6% (9%).

A further run met three failures, and kept one process's digest and writes.csv. It took 166 s.

| Event | Rounds repeated | Stall | Target |
| --- | --: | --: | --: |
| A power loss | 19 | 1.9 s | 3 s |
| An owner is cut off, and is silent | 129 | 4.3 s | 3 s |
| A power loss | 140 | 4.7 s | 3 s |
| Three moves | 17 to 71 | 0.6, 0.8 and 0.9 s | 1 s |

Two power losses of an earlier build had taken 2.4 and 3.1 s ([parts](replay-without-barrier.md)). In the third pair, 0.4.0's moves stalled it for 1.2, 1.2, 3.2 and 8.2 s, and the new ones for 0.5, 0.6, 1.0 and 1.0 s. One move of the second run took 2.6 s by the coordinator's log.
Of the 4.3 s, detection took 1.2, fetching and decoding the last image 1.4, and the replay 1.5.

The field job took 270 s, 5.4 times its limit of 50 s, and 1.016 of ideal, with every write ok and P3 inconclusive. **Its output took 28 s, against a target of 10** and 55 to 82 s before.
The coordinator kept one to three of its eight cores busy in that time, so [the search's serial parts](serial-phases.md#what-stands-in-the-way) remain.

## After the seventh pass: one machine

The main job at full size on a quiet machine with 32 vCPUs of an AMD EPYC without AVX-512, both programs from `make build`, alternately:

| Seconds | First | Second | Third | CPU seconds, median | Peak GiB |
| --- | --: | --: | --: | --: | --: |
| 0.4.0 | 252.0 | 236.9 | 237.6 | 7,285 | 34.4 |
| 292583e9 | 194.2 | 187.8 | 181.0 | 5,872 | 34.8 |

**The medians give 0.79**, against a target of 0.8 and an aim of 0.5. The peak is 1.2% higher. [A later change](leaf-window-cost.md) lowered it by 5% with 1,024 hosts. The digest and writes.csv equal those of bf2f6697.

The median run took 1.05 times the limit of today's engine, 178 s, and 4.7 times the [protocol's estimated limit](engine-speed-sixth-pass.md#the-result) of 40 s.

| Part | Seconds |
| --- | --: |
| Set-up | 0.6 |
| 1610 windows | 180.7 |
| Between the windows | 0.5 |
| The last step's end | 2.7 |
| Results and output | 0.9 |

| Window, finished by | 50% of the threads | 90% | The last |
| --- | --: | --: | --: |
| Mean | 110.4 ms | 111.2 ms | 118.9 ms |
| Typical | 114.1 ms | 114.9 ms | 115.7 ms |
| Slowest 1% | 291.9 ms | 295.4 ms | 297.7 ms |

| The 32 threads, in the windows | Share |
| --- | --: |
| Computing, 5697 s | 98.5% |
| Descheduled | 0.1% |
| Waiting for other threads | 1.4% |

## What stands in the way, after the seventh pass

| Machines | Time | Limit | What holds it |
| --- | --: | --: | --- |
| One of 32 cores | 188 s | 178 s | The packet's cost. The [ports](engine-port-matrix.md), the [sender](plain-sender.md) and the [receiver](receiver-packet-cost.md) each lost about a third, and no large part is left in them. [Loading the NICs' state](leaf-window-cost.md) twice a window stays, since any NIC can send to a neighbor at any time |
| 32 of 8 cores | 171 s | 22 s | The hosts: a probe that only computes and waits takes 52 to 94 ms a round there, and the job 93 |
