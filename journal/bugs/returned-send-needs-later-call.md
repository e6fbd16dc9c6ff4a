# A returned send needed a later call of its sender

Scripts: `provider/returned-send-deadlocks-disconnect`, `provider/ssend-acknowledgement-not-sent`. Found by an independent test of the provider.

## Symptom

Fault-free MPI jobs hung when a rank sent and then waited out of band in `MPI_Comm_disconnect`. Of 600 injected messages before `fi_close`, 509 arrived.

## Cause

Only the sender's poll sent its backlog and answered grants. Beyond 4 MiB of unmatched messages an inject became a rendezvous, whose payload `fi_close` discarded.

## Fix

- A thread of the domain polls an endpoint with outstanding transmits, once the application has not polled for a period, which doubles from 20 to 500 ms. It sleeps otherwise.
  The first version kept 10 ms: on a loaded machine, the threads of the test with 4,000 domains then starved it for 192 s. It now takes 12 s, beside 9 s without threads (one run each).
  `-FI_EAGAIN` for sends without a completion would have left `MPI_Isend`, and sends behind a rejected RMA write.
- An inject call is always eager. The thread alone would not do, since the sender may close before the match.
- `fi_close` also waits for sends without a completion, and for 5 s without progress instead of 0.5 s: a peer that is silent for less than the timeout is alive.

The costs are one thread for each domain, a close of up to 5 s after an inject to a dead peer, and no bound on the unmatched injected messages that a receiver buffers.
[The wait](close-ignores-timeout.md) now follows the timeout; injects now have [back pressure](injects-exceed-buffer-limit.md).

## Tests

`ProviderProgressTest`: the three `NeedsNoLaterCall` tests, `InjectedMessagesBeyondTheBufferLimitOutliveTheirSender` and `CloseWaitsForSendWithoutCompletion`.
