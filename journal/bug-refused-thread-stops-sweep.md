# A refused thread stops a sweep (open with workers)

- **Found by** a review of the operator's tools.
- **How it showed.** With `EAGAIN` from `clone3`, a sweep ended with status 3 and "Resource temporarily unavailable".
- **Cause.** Every `std::system_error` ends a sweep, also that of a thread that only adds concurrency.
- **Fix.** Without workers, the main thread executes runs instead. With workers no fix was tried: each run's coordinator has two threads, and the second fails inside `run_coordinator`, whose errors are fatal. It needs a requeue and a lower limit on concurrent runs. `--resume` continues such a sweep.
- **Test.** `SlowRefusedThreadTest`, and `SlowKnownIssueCoordinatorThreadTest`, expected to fail.
