# Attaching real programs to the simulated cluster

## Problem

A client's memory is in another process, which cannot roll back, may die at any moment and runs
thousands of times slower than the simulated NIC. A success must still mean bytes in that memory,
exactly once, and the packet path of `spray run` must not pay for any of it.

## Choices

Only the chosen option of each was built; the others were rejected on the reasoning given.

**Where the transport runs.** In the client, in lock-step with the windows, placement would be exact,
but one stopped client would stop the cluster and each window would cost a round trip to every
client. It runs in the worker, and bytes are uploaded before a write and streamed back after it.

**A second endpoint on the NIC.** Sharing the scenario's endpoint would let a client's wrong key flush
the scenario's writes and break its self-checks. Allowing only NICs without traffic would leave none
in most scenarios. So a client gets its own endpoint, whose packets carry bit 31 of the incarnation.
`spray run` pays one branch that is never taken in each of receive, poll and deadline. Probes and
loss reports go to arbitrary NICs, which create that endpoint on demand.

**A gateway in the coordinator.** Direct connections to workers would halve the TCP hops, but a client
would have to follow its NIC across epochs, and nobody would see both ends of a write. The gateway
does two things with that view. It commits a round only when every owner's report is there, so a
rollback cuts all clients at one instant. And it holds a success until the receiving process has
confirmed the bytes: with that check disabled, five of the six client-failure tests fail.

**Rollback.** A checkpoint holds packets of writes that have since completed. Two defences:

- The endpoint is saved and then reset, so that incarnations keep rising. The first plan left it out
  of the checkpoint, which would let a saved ACK match a new write. With a fresh endpoint in its
  place, the worker-loss test failed in three runs of three.
- Keys on the wire are XORed with a hash of the epoch, the client and the host's restart count, so
  that a saved data packet places nothing and the client's keys stay valid. The load test did not
  notice this being removed, because a replayed packet usually rewrites identical bytes. It has its
  own test now.

**Reused NICs.** Two successive clients of a NIC share one transport connection at their peers, so a
write to the dead one could flush a write to the live one. Found by reading. A client now has writes
to only one of them at its NIC, and fails writes to the older one itself.

**The clock** (since [replaced](served-clock.md)). Plain wall-speed idle time would make `spray perf` report the speed of loopback TCP. The
clock therefore stands still during uploads and for a grace period after client activity. The first
guess, 20 ms, let a 10 ms step into the measurement on a loaded machine: 64 MiB writes read 5,981
MiB/s, and 1 MiB writes an average of 26,286 beside a peak of 94,118. With 100 ms, and registration
counted as activity, they read 92,486 and 88,277. A write that waits for a timer cancels the grace
period, or busy clients would postpone a dead peer's timeout indefinitely.

## Speed

Each byte crosses four TCP connections, all of which end on the gateway's thread. Before the changes
below that thread spent about 4.3 ns on a byte, and 1.9 ns after the first: a ceiling of 500 to
600 MB/s, which is where one worker now runs. A small write is bound by about 15 thread wake-ups.

Wall seconds of `bench/serve/measure`, medians of three alternating runs. The third and fourth
columns are from a second set of runs, which repeated the second column's commit.

| Client, workers | First version | Changes 1-3 | The same again | Change 4 |
| --- | --- | --- | --- | --- |
| 2,000 round trips, 1 | 1.91 | 1.98 | 2.12 | 1.60 |
| 1 GiB in 1 MiB writes, 1 | 3.36 | 2.18 | 2.23 | 1.68 |
| 1 GiB in 64 MiB writes, 1 | 4.38 | 2.97 | 2.98 | 2.32 |
| 1 GiB in 1 MiB writes, 4 | 4.23 | 2.76 | 2.88 | 2.65 |
| All-reduce on 256 processes, 4 | 11.52 | 3.57 | 3.77 | 3.61 |

1. Poly1305 took 39% of the gateway. Without a secret its key is public, so the tag is XXH3 there,
   at 11% of a much smaller total. With a secret the cost remains.
2. The worst gap was not bytes but the clock: the time went to every client each 5 ms. Clients now
   ask for it. Alone, on a loaded machine, this took the 256-process all-reduce from 35 s to 8 s.
3. A report's body was copied into an envelope and out again. Not timed alone.
4. A single worker sent each round to its network thread and back. The second set's commits also
   differ by unrelated changes to the engine and the transport.

Not done: uploads and simulation take turns, because the clock stands still during an upload, and the
gateway was 54% busy in a stream. Holding the clock until a receiver has answered would bring the
simulated ping-pong from 12 us to 8, at the price of a wait after every delivery that has no answer.
