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
