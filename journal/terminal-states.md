# What a layer does after an exception

## The problem

An independent test failed one allocation at a time in a loaded endpoint. Writes [succeeded without their bytes](bugs/out-of-memory-false-success.md) or [arrived twice](bugs/out-of-memory-duplicates-write.md),
and a receive [skipped a message](bugs/mpi-receive-skips-message.md). Each time an exception had left a layer between two steps, and the layer went on.

## Options

| Option | Verdict |
| --- | --- |
| Make every step exception-safe | Not tried. The loads below reach 168 to 383 allocating call stacks each, many in the transport, whose speed the simulator depends on |
| Fail only the channel, as the messaging layer did | Wrong: the matcher and the completion lists belong to all channels, and failing a channel allocates too |
| One terminal state for each layer | Chosen |

| Layer | Every change goes through | Afterwards |
| --- | --- | --- |
| UDP | `UdpBackend::run_driver` | The driver never runs again, not even in the close |
| Attached | `SimulatedBackend::run_or_fail` | Both channels close, so the gateway sees a crash |
| Messaging, and so the provider | `Messenger::run_or_terminate` | It closes its endpoint |

Revoking the messenger's regions would not have been enough: an outstanding write could still read the buffer of a post that had returned an error.
The outstanding operations get no entries, since their lists cannot be trusted. A revocation succeeds in every state, because the destructor of a region cannot handle an error.

## The test

`tests/system/allocation` records the allocating call stacks of two ranks that check each other's bytes in shared memory. It then fails each stack, at its first and at a random occurrence, once alone and once with
all later allocations. It replaces `operator new` and `aligned_alloc`, which also works under the sanitizers, and so misses the C library's own calls of `malloc`. CI runs ten cases of each load.

`SPRAY_ALLOCATION_CASES=all build/bin/allocation_test`; runs with a failure, and call stacks:

| Load | UDP | `spray serve` | Violations |
| --- | --- | --- | ---: |
| libspray | 245, 168 | 368, 211 | 0 |
| libfabric, with inject, peek and RMA | 507, 314 | 702, 379 | 0 |
| NCCL plug-in | 498, 297 | 618, 323 | 0 |
| Collectives | 565, 339 | 641, 383 | 0 |

On 0.4.0, the libfabric load on UDP has a violation in 253 of 432 runs.

With the independent test's own shim, which fails `malloc`, 181 stacks of libspray on UDP, 205 on `spray serve` and 100 of libfabric on UDP had no violation either.

## Cost

Three alternating runs on loopback with `SPRAY_MTU=1392`, of 0.4.0 and of the library with all of this release's changes to the host. The machine was loaded, at 15 to 21.
The ranges overlap in every row, so these runs show no cost, and would not show one below about a fifth. An earlier series at a load of 80 overlapped too.

| Measure | 0.4.0 | Now |
| --- | --- | --- |
| MPI latency of 64 bytes, us | 8.5, 8.4, 6.6 | 6.1, 10.1, 9.1 |
| MPI stream of 64 bytes, us | 2.2, 2.0, 1.5 | 1.5, 1.9, 2.4 |
| MPI stream of 64 KiB, us | 27.4, 26.2, 25.9 | 25.0, 25.5, 39.0 |
| MPI stream of 1 MiB, us | 236, 224, 195 | 213, 242, 249 |
| `udp_incast spray 1 2048`, second figure, MB/s | 5,326, 5,666, 4,841 | 5,813, 6,241, 4,753 |
