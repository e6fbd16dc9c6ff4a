# `spray run` hung if the system refused a thread

- **Found by** independent tests of the cluster and of the operator's tools, and by a review: `cluster/thread-start-hang`, `operator/hang-when-thread-creation-fails`, `review/thread-pool-constructor-hang`.
- **Symptom.** Under `ulimit -v` or `ulimit -u`, no output and no exit, also after SIGTERM.
- **Cause.** When `ThreadPool`'s constructor threw, its destructor did not run, and the vector of threads joined workers that nobody had told to stop.
- **Fix.** The constructor stops its workers before it rethrows, and the message names `--threads`. The other classes with threads use a stop token or start them outside their constructors.
- **Test.** `cli/thread_limit_test.py`.
