# Workers of one machine had to share one `ulimit -v`

- **Found by** an independent test of the operator's tools.
- **How it showed.** Under a limit of 700 MiB, a run with an estimate of 829 MiB was refused on four local workers.
- **Cause.** A worker reported the minimum of its machine's memory and RLIMIT_AS, and the planner and the sweep's pool divided that by the machine's workers. The admission of `run`, `sweep` and `serve` also compared the whole run with the limit of one process.
- **Fix.** A worker reports both, and only the machine's memory is divided. The admission compares the limit with one process's part: the estimate without the other workers' leaves.
- **Wrong guess.** The lead named only the planner; with `--workers` the admission refused first.
- **Cost.** The join message has 8 more bytes. Workers need their coordinator's build anyway.
- **Tests.** `SlowAddressSpaceLimitTest` in `cli/worker_memory_test.py`.
