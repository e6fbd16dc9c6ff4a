# A moved worker brought another run's fault

Found by an independent test.

## Symptom

Two runs had one scenario, seed and directory name, and both had started with `--resume`. A worker was moved from the earlier to the later one, which restarted from time 0 and exited with status 0 and the other's fault.

## Cause

A run that starts in an empty directory may replace a lost one, and took the faults of every such record that a worker brought later. [No record tells](../named-voters.md#what-no-protocol-can-decide) a moved worker from a late one whose `--join` was changed,
and the earlier design concluded that it had to choose one of the two results. It can also give neither.

## Fix

A record with faults from another `--join` stops the run with status 3, and the message names both ways to continue. The check precedes the first record to that worker, which would otherwise make the other run look concurrent after a restart.
A late worker with an unchanged `--join` still restarts the run with its faults.

## Tests

`SlowReplacedWorkersTest` in tests/system/cli/cluster_run_selection_test.py. Its late holder now has the lost run's address, and the case with another address expects the stop.

## Cost

A replacement at a new address needs a person if it started without any worker of the lost run, and one with a fault then joins. So does a run that gets a moved worker with a fault.
