# Under `ulimit -v` a command aborted, or its worker retried for 600 s

- **Found by** a review, and confirmed with `scenarios/demo.toml` under limits of 40 to 500 MiB.
- **How it showed.** 5 of 32 runs and sweeps ended with SIGABRT. Workers logged "thread: Resource temporarily unavailable; trying again".
- **Cause.** `std::bad_alloc` reached `std::terminate`, or the exception itself could not be allocated. Asio starts a thread for an asynchronous lookup, even of a numeric address, and that failure counted as a lost connection.
- **Fix.** A terminate handler ends the process with status 3 and a message if memory or a thread was refused; any other cause still aborts. The files are then as after a crash. Numeric addresses are resolved without a thread. None of 32 commands then aborted, under limits of 24 to 150 MiB.
- **Limit.** A worker that joins by host name and cannot start that thread still retries until its `--join-timeout`.
- **Test.** `SlowThreadLimitTest`.
