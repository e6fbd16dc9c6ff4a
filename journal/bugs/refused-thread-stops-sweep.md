# A refused thread stopped a sweep

- **Found by** a review of the operator's tools.
- **How it showed.** With `EAGAIN` from `clone3`, a sweep ended with status 3 and "Resource temporarily unavailable".
- **Cause.** Every `std::system_error` ends a sweep, also that of a thread that only adds concurrency.
- **Fix.** Without workers, the main thread executes runs instead. With workers, each run's coordinator has two threads, and both start before it changes a file. A refusal of either is a `ThreadStartError`, which leaves the run queued. `ThreadBudget` then limits the runs to those in progress, and admits one more each second.
- **Rejected.** A retry without a limit: with threads for one run, two runs each take one and fail together for ever. A limit that never grows: one transient refusal would serialize the sweep.
- **Regression.** An independent test found a livelock in the first version: `operator-sweep-thread-livelock`. While one run loaded a large list, the grown limit let another take its second thread. The limit now grows only while no run is starting (`ThreadBudgetTest`).
- **Cost.** A sweep without the threads for a single run stops after ten attempts, a second apart, instead of at once.
- **Test.** `SlowRefusedThreadTest`, and `SlowSweepThreadLimitTest` under a lasting limit.
