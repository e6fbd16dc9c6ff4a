# `fi_close` counted its process's suspension as the peer's idle time

- **Found by** a review of the code.
- **How it showed.** A sender that was stopped for 220 ms of each 225 ms gave up a send that its live peer had yet to take, and `fi_close` returned `-FI_ETIMEDOUT`.
- **Cause.** `linger_before_close` added the whole wall time of each poll.
- **Fix.** A poll of 10 ms counts for 20 ms at most. The cost: on a starved machine a close waits longer for a peer that takes nothing.
- **A wrong guess.** The first test had one stop of 5.5 s, and passed without the fix. After such a stop a liveness check is due, and a poll that ends with an outstanding write was never counted.
- **Test.** `ProviderFailureOrderTest.SlowCloseDoesNotCountItsOwnSuspension`.
