# Cluster tests whose run ended before the event that they wait for

Found by a developer who searched for intermittent test failures. The product was right.

## How it showed

Plain repetition showed nothing: about 1,600 runs of the command-line tests that use processes passed,
half of them on two shared cores. CPU load slows the run as much as the test, so it hides these races.
Delays that leave the simulation at full speed showed two:

| Delay | Test | Result |
|---|---|---|
| 30 ms before each `fsync`, by `LD_PRELOAD` | `test_a_paused_worker_wakes_up_late_and_gets_leaves_again` | 2 of 3 runs ended before the leaves moved back |
| 0.3 s before each signal and process start | `test_a_paused_owner_wakes_up_beside_its_replacement` | 1 run ended before the second `SIGCONT` |

## Cause

One worker finishes the 250 steps in about 0.6 s. Leaves move once the imbalance has cost two
checkpoints' time, and with the slow `fsync` a checkpoint took 0.28 s. Three more tests had the same
0.6 s for their actions, although none failed: `test_inject_refuses_a_bad_fault` and the two tests of
`SlowHangTest` that interrupt a local run after its first checkpoint.

## Fix

These five tests run 100,000 steps, with the same faults, timeouts and log assertions.
`assert_undisturbed_steps` lets the run finish as many steps after the last event as the whole run had
before, interrupts it, and compares the summary and the same four files with a run in one process. A file
size limit stops that run at the same step. The tests no longer see exit status 0 or the evidence text
of P1 and P2; the other recovery tests still run to the end.

The five passed 83 plain runs, 34 with 100 ms before each `fsync`, and 21 with 0.5 s before each signal.

## What failed

The first reference was a finished run with `job.steps` set to the interrupted run's count. Its digest
is equal, but `suspects.csv` is not: the sampling of delays depends on `job.steps`.

## What remains

The other recovery tests need their first checkpoint within a run of 1.2 s or more. At a load average
above 100 on 32 cores, no checkpoint without a paused worker took more than 0.18 s.

## Independent check

No recovery test then had to finish a run after leaves had moved: a planted failure in the last step passed them all.
`test_a_run_finishes_after_leaves_move_to_a_late_joiner` fails 10 of 10 runs with it. It lengthens its run until a leaf moves,
checks each run's files, and is skipped if none has moved in 4,000 steps.
