# Workers of one machine have to share one `ulimit -v`

- **Found by** an independent test of the operator's tools.
- **How it shows.** Under a limit of 700 MiB, a run with an estimate of 829 MiB is refused on four local workers, with status 2 and no change to any file.
- **Cause.** A worker reports the minimum of its machine's memory and RLIMIT_AS, and the planner and the sweep's pool divide that by the machine's workers. The admission of `run`, `sweep` and `serve` also compares the whole run with the limit of one process.
- **Attempt, undone** (8bb64b6). A worker reported both, and the admission compared the limit with one process's part. An independent test found two worse bugs in it:
  - Runs that cannot fit were admitted, so `--overwrite` removed the earlier results and then ended with status 3. The part assumed leaves of average size, and nothing counted the address space of stacks and malloc arenas.
  - A sweep's groups shrank to one worker, all its runs started at once, and their coordinators' threads exhausted the address space of the one process that has them.
- **A fix needs** the real leaf sizes, the threads' address space, and a bound on a sweep's concurrent runs.
- **Wrong guess.** The lead named only the planner; with `--workers` the admission refuses first.
- **Tests.** Expected failure: `KnownIssueAddressSpaceLimitSlowTest` in `cli/worker_memory_test.py`.
