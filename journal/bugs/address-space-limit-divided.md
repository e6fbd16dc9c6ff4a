# Workers of one machine have to share one `ulimit -v`

- **Found by** an independent test of the operator's tools.
- **How it shows.** Under a limit of 700 MiB, a run with an estimate of 829 MiB is refused on four local workers, with status 2 and no change to any file.
- **Cause.** A worker reports the minimum of its machine's memory and RLIMIT_AS, and the planner and the sweep's pool divide that by the machine's workers. The admission of `run`, `sweep` and `serve` also compares the whole run with the limit of one process.
- **Attempt, undone** (8bb64b6). A worker reported both, and the admission compared the limit with one process's part. An independent test found two worse bugs in it:
  - Runs that cannot fit were admitted, so `--overwrite` removed the earlier results and then ended with status 3. The part assumed leaves of average size, and nothing counted the address space of stacks and malloc arenas.
  - A sweep's groups shrank to one worker, all its runs started at once, and their coordinators' threads exhausted the address space of the one process that has them.
- **Second attempt, undone** (b8cf675). A worker reports both limits again.
  - Its share of RLIMIT_AS leaves out the program, the stacks and the arenas, and a quarter of the rest. Under that limit a process has one arena, and one more for each GiB.
  - The admission assigns the real leaves to such workers, as the planner does, and checks the coordinator's own size.
  - A sweep starts a further run only if its coordinator fits beside the others.
- **Check.** 15 commands with 2 to 8 workers, each under the least limit that admits it, within 4 MiB. Before, all 15 ended with status 3, and 14 of them at the planner. Now 12 finish.
  Of the other three, two have one of two planes dead, where the estimate is low: on four workers that run is admitted at 274 MiB and finishes under 285. The third, 60,000 steps, is admitted because one process would be.
- **Failed first.** With that margin alone, 10 of the 15 still failed. The cause was not the address space but [the estimate](memory-estimate-short-writes.md).
- **Why it is undone.** Another independent test found two regressions, both worse than a refusal. A sweep that had finished put each run on one worker, exceeded a low estimate and lost all its workers.
  A run with `watch_nics = "all"` was admitted, replaced the earlier results, and ended with status 3 in its coordinator. A third attempt needs a sweep that enlarges a group after an allocation failure.
- **Wrong guess.** The first report named only the planner; with `--workers` the admission refuses first.
- **Tests.** The expected failures of `AddressSpaceLimit` in `cli/worker_memory_test.py`.
