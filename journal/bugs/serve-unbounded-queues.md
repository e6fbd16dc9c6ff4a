# Unbounded queues and uncaught exceptions aborted `spray serve` or its client

**Found by** independent tests of `spray serve` and a review of the code. Scripts: `serve/upload-queue-aborts-client`,
`serve/stopped-receiver-aborts-server`, `review/network-thread-exception-aborts`. The review also named two leads: receive completions
without a limit, and an endless message from a peer with the secret.

**Symptoms.** A sender of 32 writes of one 64 MiB buffer reached 1,285 MiB, and died of `std::bad_alloc` under a limit of 512 MiB. So did the
coordinator, when a receiver of 48 writes of 16 MiB was stopped. Both aborted on the network thread.

**Cause.** A channel queued whatever it was given, and nothing caught an exception on its thread.

**Fix.** Each queue on a write's path has a limit.

| Queue | Limit | Back pressure |
| --- | --- | --- |
| Client to gateway | One batch | The next is copied when the socket has taken the last |
| Gateway to owner | 8 MiB for each client | The gateway reads nothing from that client, and does not count its silence |
| Copies in the workers | 16 MiB for each peer, and now 4 GiB for each client, plus one write | The client keeps the write. The gateway checks the regions, the open requests and [the windows of the client's version](serve-release-client-disconnected.md) |
| Owner to gateway to receiver | 8 MiB for each client, plus one round | The owner keeps the payloads. Their writes stay outstanding, so the senders' windows bound them |
| Replies to a client that does not read | 32 MiB | The gateway reads nothing from it, so it is lost as silent |
| Unpolled completions | 2,097,152, as on UDP, plus the senders' windows | The client withholds its confirmations |
| One message | 512 KiB from a client, 64 MiB as a first request, checked after each frame | The connection is closed |

A worker's reports have no limit: they hold a step's results, and a worker is trusted with those.

An exception in a channel's decoder closes that channel. Any other one on the network thread closes every channel of the process, since a handler's
state may be incomplete, and the thread goes on. Each program already handles lost connections: libspray then returns `SPRAY_ERROR_OUT_OF_MEMORY`,
workers join again, and the coordinator starts a new epoch.

**Options not taken** for the stopped receiver:

- Holding the clock until it reads lets one client stop all others for `--worker-timeout`.
- Dropping its packets at the NIC times out the senders after 100 ms of simulated time, although the stop is allowed.
- Admitting writes by the receiver's backlog would start a large incast's senders in turns, which changes the result.

**A wrong guess.** Keeping payloads at the owner looked free. But the reports of the time now overtook them, and the simulation ran ahead of a healthy
receiver: in `clients/priority-hidden-by-window` a completion was seen at 692 us, not 376. The clock now waits for a receiver that is more
than 8 MiB behind, for as long as it makes progress every 100 ms.

**Results.** Peak RSS in the scripts: 80 MiB for the sender, and 82 MiB for the coordinator.

**Cost.** Wall seconds of `spray perf` on one worker, three alternating runs on a heavily loaded machine:

| Writes | Before | After |
| --- | --- | --- |
| 300,000 of 64 B | 0.61, 0.67, 0.71 | 0.62, 0.86, 0.91 |
| 1,024 of 1 MiB | 1.64, 2.04, 2.07 | 1.84, 2.08, 2.27 |
| 16 of 64 MiB | 2.21, 2.69, 2.94 | 2.83, 2.98, 3.30 |

Writes beyond 4 GiB from one client no longer start with the others. A library of an earlier release with more than that outstanding was disconnected,
until [bug-serve-release-client-disconnected.md](serve-release-client-disconnected.md).

**Tests.** `SlowBackPressureTest`, `BackPressureTest`, `NetworkLimitsTest` and `WriteTrackerTest.AdmitsReservedSizeOfEachPeerAtFullClientWindow`.
