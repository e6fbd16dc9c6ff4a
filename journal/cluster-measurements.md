# Cluster measurements before local recovery

These runs had global rollback only. Each table names its build, and "the current code" is commit 9f93114.

| Build | Commit | Differs from the current code in |
| --- | --- | --- |
| A | Between e0bf92a and 7a8af4f; the exact commits were not recorded | The exchange, the packing, the planner, a checkpoint interval of 12 s, and all of B's differences |
| B | a160a54, with the benchmark and checkpoint schedule of 1b25f0a and with tracing | The speed of the packing and of the output, and all of C's differences |
| C | df4a699 | The transport, the engine's speed, and the handling of unreachable image holders |
| D | 587f79b; the table of costs lacks its 309b17a, a speed-up of the engine | Later changes to the transport and the engine |

Builds A to C ran on one-core, 4 GiB virtual machines (AMD EPYC) on shared hosts, connected through
tunnels that use the same core; one of them also coordinated. Their speeds differ by up to 2x and drift
by 20% within minutes. Each figure is one run unless several are listed, timed from the last join to the last
output file. Shares are the mean owner's in the last epoch. Build D ran on [one machine](#local-processes).

## The main job

`spray run scenarios/meridian.toml --listen ... --expect-workers N`, with checkpoints: 1,594 rounds. Both
runs miss the goal of 90 s. They used different builds and clusters, so they do not show the gain from 1,000
machines by itself.

| Machines | Build | Wall time | Roles at the end | Compute | Network | Checkpoint | Wait | Largest process |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 512 | B | 112 s | 491 owners, some with two leaves; 21 slow or contended machines as spares | 14% | 12% | 0.7% | 73% | 755 MiB |
| 1,000 | C | 93 s | 512 owners; 488 spares that hold the images | 12% | 9% | 0% | 79% | 469 MiB |

The run on 1,000 machines gave the digest, writes.csv and throughput.csv of one machine. The digest of the run
on 512 was not compared.

A fabric of 1,024 leaves (32,768 NICs, about 150 million data packets) on 1,000 machines gave one machine's
digest both times:

| Build | Owners | Wall time |
| --- | --- | --- |
| A | 1,000 | 12 s |
| C | 991; it had no `--use-all-workers` | 9 s |

## Where a round goes

The first 20 s of the main job on 512 machines, without checkpoints, in build B:

| | `cube` | `grid` |
| --- | --- | --- |
| A round, mean | 50 ms | 64 ms |
| Simulating and packing, median owner | 9 ms | 10 ms |
| The same, the slowest owner of each round, mean | 32 ms | 46 ms |
| The rest: the hops and unpacking | 18 ms | 18 ms |
| Messages in a round, and copies through a third owner | 10,700 and 10 | 22,000 and 48 |

The slowest owner changes from round to round, mostly among a few machines with busy hosts, and it handles the
other owners' messages before it has finished. The traces cover 395 of 506 owners for `cube` and 489 of 508
for `grid`, so the slowest owner's time is a lower bound.

## Scaling

Build A. 603 million data packets on 512 leaves: meridian.toml with `fabric.hosts=4096`,
`fabric.nics_per_leaf=64`, writes of 128 KiB and 8 MiB, and the faults eight times earlier.

| Machines | `direct` | `grid` | Compute, network, wait (`grid`) |
| --- | --- | --- | --- |
| 8 | 96 s | 100 s | 39%, 15%, 46% |
| 16 | 46 s | 49 s | 37%, 15%, 48% |
| 32 | 37 s | 32 s | 32%, 13%, 55% |
| 64 | 26 s | 24 s | 23%, 10%, 68% |
| 128 | 24 s | 27 s | 9%, 5%, 85% |
| 256 | | 19 s | 8%, 5%, 87% |
| 512 | | 18 s | 9%, 7%, 84% |

## Checkpoints and failures on separate machines

| Measurement | Build | Result |
| --- | --- | --- |
| A checkpoint of the main job | C, B | A pause of 0.3 to 0.4 s on 1,000 machines and 0.5 to 0.7 s on 512; both copies on disk within 2.2 s |
| A move of leaves after a checkpoint | C, B | About 1 s more; the runs above had 3 and 4 |
| One checkpoint with the rounds that its copying slows, traced on 256 machines | `cube`, before B's packing | 1.25 s, or 8% of the interval |
| Two steps of the scaling job on 64 machines, alternating | A | 41.6, 44.7 and 47.1 s without checkpoints; 43.7, 43.8 and 48.0 s with them, moves of leaves included |
| From the last checkpoint to the next epoch, for the losses below | A | At most 18 s for one loss and 28 s for two in a row; a silent loss is noticed after about 7.5 s |
| Eight steps on 256 machines under `kill -9`, a pause, three partitions (two-way, one-way, between workers only), a power loss, a destroyed machine, stale, empty and corrupt state directories, a full disk, and failures during recovery and during a checkpoint | A | The digest and CSV files of an undisturbed run |
| A power loss on the coordinator of 63 workers, then `--resume` | A | The same |

## Local processes

Build D on four cores of a busy 32-core AMD EPYC virtual machine. These figures include no real network.

`bench/cluster/recovery_cost.py` runs one all-to-all group of the main job with the default timeouts: 16 owners with a
full-size leaf each, and a spare. Each worker has its own state directory. The loss comes 14 s after a checkpoint, near the worst
time. Wall time of three alternating runs, all with one digest:

| Variant | Run 1 | Run 2 | Run 3 | Cost |
| --- | --- | --- | --- | --- |
| No checkpoints | 47.5 s | 62.7 s | 63.4 s | |
| Checkpoints | 55.9 s | 65.0 s | 66.3 s | 18%, 4% and 5%. The pauses alone were 5 to 6% of each run |
| An owner is killed | 72.3 s | 84.0 s | 75.2 s | 16, 19 and 9 s more than with checkpoints |
| An owner falls silent | 82.5 s | 93.8 s | 88.8 s | 27, 29 and 23 s more |

`tests/system/cli/cluster_campaign_test.py` gives each worker a network namespace and a host name. It applies 18 kinds of
failure in a random order: kills, pauses, five kinds of partition, stalled links, refused connections, damaged and full
disks, failures during a recovery and during a checkpoint, and the loss of the coordinator. CI runs it on 14 workers under
each routing. In 12 further campaigns on 27 to 130 workers, with 216 failures and 684 epochs, every run
finished with the files of an undisturbed one. So did four more on 29 to 120 workers at commit 4cf7358.

With `--use-all-workers`, 1,000 such processes on a fabric of 1,024 leaves (4,096 NICs, 1 million data packets) all owned
leaves, and gave one process's digest and CSV files. Without it, 999 did.

## Release 0.3.0

`spray run scenarios/meridian.toml --listen ... --expect-workers N` with default options and the `make pgo` build of 0.3.0 before its fixes to the transport and to recovery, on one-core,
4 GiB virtual machines (AMD EPYC); one of them only coordinates. They share hosts, their network is tunnelled through the same core,
and their speeds differ by up to 2x. Times run from the last join to the last output file. Every run gave the CSV files and summary.json
of the same executable on one machine.

| Case | Wall time | ms a round, of 1,584 |
| --- | --- | --- |
| 1,000 machines, three runs | 84, 73 and 75 s | 43, 37 and 40 |
| 1,000 machines, and an owner loses its power at full traffic, one run | 74 s, with a stall of 2.2 s | 39 |
| 512 machines, three runs | 99, 98 and 98 s | 57 each |

On 1,000 machines, 512 are owners, 378 relays and 109 spares. A sweep ran on 257 other machines during the runs on 512.
The stall is the logged duration of the replay, here of 154 rounds; checkpoints are 170 to 250 rounds apart.

On 256 machines, one run of 0.3.0 without link-time optimization took 169 s through a power loss, a pause and a partition. They stalled it for 1.6, 3.4 and 3.1 s, and the files were one machine's.

| Part of a run on 1,000 machines | Cost |
| --- | --- |
| The rounds | 58 to 68 s. The mean owner computes for 17% of it, spends 8% on the network and waits for 75%. |
| A checkpoint, every 8 s | A pause of 0.02 to 0.05 s; both copies are on disk within 1.6 s |
| Before the first round, and from the last one until the results have arrived | 4 to 7 s |
| The rows and the summary, on the coordinator | 7 to 10 s |
| The largest owner | 295 MiB |
