# A failed write to Asio's eventfd is not handled

Suspected by an independent test, and reproduced with `strace -e inject` and the example `single_write`. Nothing was changed.

If the first `write` to that eventfd fails, the open of a served endpoint hangs, in 2 of 5 runs: Asio ignores the result, and its thread is then never woken.
Linux does not fail the addition of 1 to a new eventfd. It takes a tracer, or a seccomp filter that forbids that `write`.

`SlowKnownIssueFailedWakeTest` shows it with such a filter.
