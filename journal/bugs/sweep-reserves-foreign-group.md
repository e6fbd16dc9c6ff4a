# A sweep reserved memory in control groups that it does not use

Found by an independent test.

## Symptom

Workers in a control group of their own needed 1,560 MiB for a sweep's 629 MiB of leaves, and 950 for the same run alone. With less, the sweep ended with status 3.

## Cause

The memory of the runs' coordinators, half and at most 1 GiB, was reserved in every group of a worker on the sweep's machine.

## Fix

It is reserved only on the machine and in the groups of the sweep's own process.

## Test

`WorkerMemorySizeTest`, which also covers that a worker keeps its inherited size for the next coordinator.
