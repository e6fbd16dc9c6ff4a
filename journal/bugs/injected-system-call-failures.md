# Two injected failures of system calls are not handled

Suspected by an independent test, and reproduced with `strace -e inject` and the example `single_write`. Nothing was changed.

| Failure | Result | Cause |
| --- | --- | --- |
| `getrandom`, from the start | None: libsodium reads /dev/urandom | |
| `getrandom`, after it has once succeeded | The process aborts | libsodium has no error result for it |
| The first `write` to Asio's eventfd | The open of a served endpoint hangs, in 2 of 5 runs | Asio ignores the result, and its thread is then never woken |

Linux fails neither call: a short `getrandom` after the first succeeds, and so does adding 1 to a new eventfd. It takes a tracer, or a seccomp filter that is installed later or forbids that `write`.
Calling `getentropy` directly would turn the second row into an error, but also the first, which old container profiles do produce.
