# The memory estimate was up to 30 times too low

- **Found by** independent tests of the operator's tools: `operator/memory-estimate-omits-steps-and-bins`, `operator/memory-estimate-under-loss`, and a later one with 76,694 faults (196 MiB against 18).
- **Cause.** The estimate covered the engine's state in one step. It had no term for what the output keeps: each step, each fault, each bin. The term for losses came with the work on 0.3.0 (journal/engine-memory.md).
  `run.peak_rss_bytes` was read before summary.json's tree was built, which is the peak of a run with many steps. Control groups of version 1 were ignored.
- **Fix.** Terms for steps, critical paths, faults and bins, from measured runs. A run in one process reads the available memory, more often as it shrinks, and ends with status 3 below 16 MiB.

| Run | Peak, MiB | Estimate before | After |
| --- | --- | --- | --- |
| 50,000 steps | 135 | 14 | 135 |
| The same with 3 rounds | 263 | 14 | 264 |
| 25,529 faults | 72 | 17 | 78 |
| Every NIC's bins of 100 ns, ideal hardware | 89 | 19 | 228 |

- **Cost.** The bins are overestimated on ideal hardware, where a stripe's packets arrive together and leave bins empty. The main job's estimate is unchanged at 31.3 GiB.
- **Reserves that were wrong.** Twice the latest growth ended a run of 501 MiB under a limit of 640, as an independent test of the fix found: a fast start does not go on. A fixed share of the run's size, such as 1/32, would end a main job that fits with 1 GiB to spare.
- **A wrong guess.** A critical path first had a constant size. It has 1.25 kB for each block of its chain: an independent test of the fix measured 520 MiB against 43.
- **Not covered.** The bins assume the line rate: the same test measured 41 MiB against 16 with every plane degraded. A burst within one window can still reach the kernel's limit first.
- **Tests.** `cli/memory_test.py`, `MemoryGuardTest`, `EstimateTest.WideLossesRaiseTheMemoryEstimate`.

`operator/sweep_campaign.py --machines` subtracts a fixed 9.55 MiB for the process from the estimate, which is now 4 MiB larger. It then gives the workers the wrong memory, and failed 3 of 6 seeds. A copy with 13.55 passes all 6.
