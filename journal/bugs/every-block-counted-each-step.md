# A block with `every` was counted in each step

- **Found by** an independent test of jobs with checkpoint traffic.
- **How it showed.** writes.csv had 7,033 rows for 48,256 writes, and nodes.csv lacked the second of a graph's two steps. A block that was never posted thinned the packet logs, so a slow link read as `lossy`. A run of 19 MiB was refused in 2 GiB, and a sweep for its disk space.
- **Cause.** Seven places (see also [the nodes](node-rows-count-omitted-steps.md)) multiplied the load of a step with all blocks by the number of steps.
- **Fix.** All use `TrafficPlan::count_posting_steps`, most through `compute_run_load`, which now takes time by blocks and not by NICs.
- **Tests.** `PeriodicBlockTest`, `EstimateTest.PeriodicBlockCountsOnlyInTheStepsThatPostIt`.
