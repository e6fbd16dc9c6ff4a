# The clock of `spray serve`

## Problem

`ring_all_reduce 64 8000000 1` has 126 steps of 1 MB, which take 1.3 ms on the wire. Release 0.3.0 measured 6.3 ms on a
32-core machine with a load of 11, 18.2 ms on four cores beside four busy loops, and 340 ms in an earlier run on six busy cores.

Its pacer saw only what clients sent, and guessed the rest from wall time: a grace period after activity, holds for uploads and slow
receivers, and three budgets that limited those. [Four](bugs/serve-client-stops-clock.md) [rounds](bugs/serve-holds-stop-clock.md)
[of](bugs/serve-idle-timer-measures-wall-time.md) [fixes](bugs/serve-timing-rank-counts-as-clock-waiter.md) each traded a wrong measurement
for a stopped clock, or the reverse. No wall-time limit can tell a process that lacks a processor from one that sleeps.
Packets also went on while a client was busy with its completion, so ranks that share processors sent one after the other.

## Design

The kernel knows the difference. **Simulated time is the fabric's time plus the time for which every client waits.**

1. The workers stop after a round with a completion, until the gateway has accounted for that round.
2. The gateway holds the clock until each client that got an event or posted has reported that it waits. Reports carry an event count, so a stale one is ignored.
3. A thread in the library reads the state of the process's threads from /proc. Runnable means running, with or without a processor. Blocked polls and polling loops mark themselves.
4. Idle time is a credit. The gateway queries all clients after 250 us, then at doubling intervals, and credits an interval only if nobody posted or was found running.
5. A clock read holds the clock, and is answered once rank 0 has obeyed the status that carried it. Otherwise a granted step of 10 ms could follow the start of a measurement.

Some clients never wait. For a stopped process (1 s without an answer to a ping), a computation of over 1 s of processor time, and clients that keep waking
at different times, the clock runs only as far as an open write or a client that waits for the clock needs. These limits decide when other clients get service.
None lets idle time into a measurement that has no timer in it.

## Options not built

| Option | Why not |
| --- | --- |
| Wait only for the next empty poll | A client that waits on a pipe, or one thread with two endpoints, would stop the clock for ever |
| Hold the clock for a stopped client until it is detached | A debugger on one rank would block every other job for `--worker-timeout`, which a released promise rules out |
| No idle time unless a write or a reader needs it | A fault with a duration would never end beside an idle server process |
| A call that waits for a simulated time | The last entry above concluded that only this could fix the known issue. That was wrong: both of its tests slept 2 ms between writes, and the one that expected under 1 ms for ten sleeps expected what no real clock shows |
| Count only timed sleeps, from /proc/TID/syscall | `poll` and `futex` are used for both kinds of wait |

## What each part gains

Simulated microseconds, on three cores of a machine with a load of 32 to 40. Each row disables one part. The ring has 16 ranks and 16 MB, two runs.
MPI is Open MPI 4.1.4 with 8 ranks, timed with `spray_get_time`: six all-reduces of 8 MB, and six series of ten of 8 B, every second one with uneven computation.
Each cell covers scenarios/serve.toml and a scenario whose traffic never pauses.

| Build | Ring | MPI, 8 MB | MPI, 10 x 8 B |
| --- | --- | --- | --- |
| 0.3.0 (scenarios/serve.toml only) | | 1,296-1,740 | 1,464-2,556 |
| Complete | 484 | 352 | 240 |
| No stop after a completion | 11,188-90,768 | 420-5,092 | 360-3,112 |
| No scan of the threads | 480-484 | 428-664 | 328-83,348 |
| One empty poll is a wait, not 32 | 484 | 352-392 | 252-328 |
| No query before a credit | 484 | 352 | 240 |

The query shows in none of these. It matters when a client wakes another through a socket: 200 ms of computation then read 101 to 136 ms without it
(`CountsNoComputationOfClientThatSocketWakes`).

| `ring_all_reduce 64 8000000 1` | Simulated us | Wall s | 0.3.0, us | 0.3.0, wall s |
| --- | --- | --- | --- | --- |
| 32 cores, load 11 to 14 | 2,016 | 43 | 6,288 | 29 |
| 32 cores, load 35 to 44; with and without the barrier | 2,020 and 2,044 | 50 and 62 | | |
| Four cores beside four busy loops | 2,020 | 82 | 18,184 | 50 |
| The same with two workers, without the barrier | 2,016 | 88 | | |

2,016 us is 126 steps of four windows. No idle machine was available.

## Wrong guesses

- **"A process that has not attached yet will catch up while the others initialize."** With 32 ranks and 4 MB on two cores, 5 runs of 50 read 1.1 to 24.8 ms in place of 0.48.
  In each, the excess was the time from rank 0's start to the last rank's attachment. A barrier in the example gave 30 right runs of 30, but other programs may have none.
  So sleep does not count until 1 s after the latest attachment: 50 runs of 50 read 456 to 580 us without the barrier. This is the one guess that remains.
- **"A client on a crashed host can simply be ignored."** Its posts took no simulated time, so beside a writer that slept for only 1 ms its restart at 1 s was still far away after 60 s.
  Such a post now stays open for 1 ms, like any write that waits for a timer, and the pacer has no case for it. A fixed 1 ms then outlasted crashes of 10 us, and
  `AppliesScenarioHostCrashesToClients` took 2.8 to 5.0 s. With the restart as a second limit it takes 1.0 to 1.3 s.
- **"The early queries slow a ping-pong."** With a first interval of 3 ms, 2,000 round trips took 3.3 to 3.7 s, against 3.2 to 3.7.

## Cost

Each round with a completion now costs a round trip through nine thread wake-ups, and a stream no longer overlaps its upload with the simulation.
Wall seconds, three alternating runs at a load of 67 to 90:

| Client | 0.3.0 | Now |
| --- | --- | --- |
| 2,000 round trips of 64 B | 1.14, 1.36, 1.73 | 2.98, 3.39, 3.50 |
| 500,000 writes of 64 B | 0.96, 1.40, 1.42 | 1.75, 1.83, 2.61 |
| 1 GiB in writes of 1 MiB | 1.72, 2.14, 2.73 | 2.67, 2.79, 6.53 |
| 1 GiB in writes of 64 MiB | 1.94, 2.14, 4.14 | 2.14, 3.23, 3.80 |
| Two all-reduces of 8 MiB, 16 processes | 1.07, 1.09, 2.10 | 1.67, 1.94, 2.81 |

With four workers, at a load of 40 to 55, the round trips take 11.4 to 15.7 s against 6.9 (one run), and an all-reduce on 256 processes 23.9 to 24.7 s against 6.4.
One further run of that all-reduce was cut off after about 29 s.

Not tried: a blocked thread could scan and report by itself, which saves two of the wake-ups.

## Released behaviour that changed

- A stopped client delays the others once for about 1 s, not 100 ms: a shorter silence is often only a lack of processors.
- Steps, faults and timeouts no longer catch up with wall time beside clients that never sleep. That was wall time in those clients' measurements.
  A sleep that ends before the simulator has finished the writes in flight does not count either.
- Sleep between writes counts from 250 us, not from 100 ms.
- `spray_get_time` can wait for rank 0, for 1 s at most.
- A ping-pong reads 8 us one way, not 12, and a stream of 1 MiB writes 93,809 MiB/s, not 69,917.
- Only attach protocol 4 is accepted. Earlier libraries cannot report their state.
