# A refused thread ended the workers of a sweep

- **Found by** `test_workers_that_all_run_out_of_memory_finish_the_other_runs`, which failed in 2 of 5 runs once the heap had lost its padding under a limit.
- **How it showed.** Under `prlimit --data`, both workers exited with "Resource temporarily unavailable", and the sweep ended with "no worker is connected" although its small runs fit.
- **Cause.** A thread's stack counts against the limit. If a large run's model just fitted, the system refused the next thread, with `EAGAIN`. Only `std::bad_alloc` made a worker leave the run instead of exiting, and only on the simulation thread.
- **Wrong guess.** That the sweep gave up before its workers had joined again. The log's last time stamp was 0.56 s, but the message has none, and came after the full 30 s.
- **Fix.** `is_resource_error` covers both errors, for the worker's main thread too. The worker then trims its heap, whose free memory a stack cannot use.
- **Test.** `test_workers_that_are_all_refused_a_thread_finish_the_other_runs` in `cli/sweep_test.py`. Its stacks of 512 MiB make the refusal certain: it failed 3 of 3 times without the fix.
