# Workers were given half of their control group, or a quarter in a sweep

Found by an independent test.

## Symptom

Workers in a control group of their own needed 1,560 MiB for a sweep's 629 MiB of leaves, and 950 for the same run alone. With less, the sweep ended with status 3.

## Cause

The memory of the runs' coordinators, half and at most 1 GiB, was reserved in every group of a worker on the sweep's machine.
The test then showed a second halving, also for runs: a process in the root group of its namespace, as in a container, listed that group twice, and so counted as two of its workers.

## Fix

It is reserved only on the machine and in the groups of the sweep's own process. Each group is listed once.

## Test

`WorkerMemorySizeTest`, which also covers that a worker keeps its inherited size for the next coordinator.
