# A worker's memory was divided too often

Found by an independent test.

## Symptom

`spray run --workers 3` ended with "lack the memory" after one to three kills, although the job fitted. Three workers with a control group each were refused on one host, and accepted on three.

## Cause

A worker reported one figure, the least that its machine and groups had available at its start. The planner divided that by the machine's workers. A restarted worker's figure already lacked its siblings' leaves, and a group's was not shared at all.

## Fix

A worker reports its machine and each limited group. Each is divided among the workers that are in it. A worker that joins takes the larger measurement of its connected siblings.

## Test

`PlannerTest.WorkersThatRestartBesideOthersKeepTheirShareOfTheMachine`, `PlannerTest.OnlyTheWorkersOfAControlGroupDivideItsMemory`.
