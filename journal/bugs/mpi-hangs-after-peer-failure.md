# An MPI job hung or crashed when a peer failed

Scripts: `provider/A1-mpi-hangs-after-lost-worker`, `provider/A2-directed-receive-misses-dead-peer`, `provider/A3-mpi-segfault-on-failed-peer`, `provider/directed-probe-ignores-failed-peer`. Found by the outside check, and by independent tests of the provider.

## Symptom

Ranks waited for ever in probes and receives, or Open MPI dereferenced a null context. After the first fixes one case remained: a partition lost a worker's last `MPI_Send`,
the worker waited out of band, and the parent's receive from any source never ended.

## Cause

[peer-failure.md](../peer-failure.md) has the first causes and their fixes. In the last case, only a poll of the sender reported its failure.

## Fix

[The provider's thread](returned-send-needs-later-call.md) also polls while a failure is unreported, or a receipt is outstanding. After a peer's death it therefore wakes
twice a second until `fi_av_remove`. CI now runs the checks `mpi_udp` and `mpi_serve`, which tolerate no crash.

## Tests

`ProviderFailureOrderTest.ReportsLostInjectWithoutLaterCall`, `ProviderPeerFailureTest`, `mpi.SlowLostSendTest`, `checker.mpi_udp.Slow`, `checker.mpi_serve.Slow`.
