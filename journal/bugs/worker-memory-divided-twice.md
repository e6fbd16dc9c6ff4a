# A worker's memory was divided too often

Found by an independent test.

## Symptom

`spray run --workers 3` ended with "lack the memory" after one to three kills, although the job fitted. Three workers with a control group each were refused on one host, and accepted on three.

## Cause

A worker reported one figure, the least that its machine and groups had available at its start. The planner divided that by the machine's workers. A restarted worker's figure already lacked its siblings' leaves, and a group's was not shared at all.

## Fix

A worker reports its machine and each limited group. Each is divided among the workers that are in it. A worker that joins takes the larger measurement of its connected siblings.

At first only the coordinator's copy had that figure, and an independent test saw the next coordinator, or a sweep's next run, refuse the workers again. The welcome now returns it to the worker, and a sweep passes it to its runs. That part was checked with control groups, and has no test in the suite.

Cost: after a group's limit is lowered, a restarted worker inherits the earlier figure.

## Test

`PlannerTest.WorkersThatRestartBesideOthersKeepTheirShareOfTheMachine`, `PlannerTest.OnlyTheWorkersOfAControlGroupDivideItsMemory`.
