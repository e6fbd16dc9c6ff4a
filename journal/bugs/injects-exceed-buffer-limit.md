# A receiver buffered unmatched injects without limit

A cost of [the fix for injects that were lost at a close](returned-send-needs-later-call.md). 0.2.0 buffered at most 4 MiB of one peer's payloads, and kept the rest at the sender.

## Cause

An inject has ended for its application, which may close the endpoint before any match. Its payload must then be at the receiver. Nothing slowed a sender that was faster than its receiver.

## Fix

- At 4 MiB an inject call returns `-FI_EAGAIN`, and asks the receiver for credit. The receiver answers with the first message that it takes.
- Other sends become rendezvous 256 KiB earlier, so that a barrier behind many unmatched sends is not refused.
- A receiver that polls for an operation for 100 ms, and takes no buffered message, allows each blocked peer another 4 MiB. At most 10 ms of an interval between two polls count,
  so a consumer that computes beside a standing receive does not qualify.
- A sender whose request has no answer for 5 s allows itself the same. Its receiver may wait out of band, or take other peers' messages without end.

## Why no fixed limit is possible

Rank 1 sends N small messages and enters a barrier, and rank 0 receives them after the barrier. That finishes on `tcp;ofi_rxm` for any N that fits in memory. All N sends have returned before
the first receive, so some process holds them all. Until the barrier's message arrives, the provider cannot tell this program from one whose receiver is only late.

| Option, not built | Obstacle |
| --- | --- |
| Only `-FI_EAGAIN` | That program hangs |
| A copy waits at the sender, as in 0.2.0 | It moves the growth to the sender, and a close or an exit before the match loses the message |
| An extension only for a receive that the blocked peer can match | In a barrier, a rank waits for that peer through a third one |

## Results and cost

Open MPI 4.1.4 on loopback, one run each on a heavily loaded machine. The time and the peak RSS are those of rank 0.

| Program | Before | After |
| --- | --- | --- |
| Two ranks send 20,000 x 8 KiB each to a consumer that sleeps 200 us after each, beside a standing receive | 13.1 s, 333 MiB | 15.5 s, 25 MiB |
| A stream of 100,000 x 8 KiB | 1.9 s, 54 MiB | 1.1 s, 21 MiB |
| 20,000 x 8 KiB before a barrier | 0.3 s, 176 MiB | 4.1 s, 176 MiB |
| Three ranks send as much around a ring before they receive | 0.7 s, 177 MiB | 4.3 s, 175 MiB |

## Tests

`ProviderProgressTest.InjectsWaitForReceiverAtTheBufferLimit` and `SlowWaitingReceiveGetsMessageBehindInjectsBeyondTheBufferLimit`, `ProviderBufferWindowTest` and `ProviderStallDetectorTest`.
`KnownIssueProviderMemoryTest.SlowBuffersInjectedMessagesOnlyUpToTheLimit`, whose receiver takes no message, is still an expected failure.

## A limit with an error, withdrawn

Bounded memory, no hang and no error exclude each other for the program above. Commit cd37452 failed an inject with `-FI_ENOBUFS` beyond 1 GiB from one peer. It broke healthy jobs of Open MPI 5.0.11:

- `coll/han` ignores that error. In 135,000 calls of `MPI_Gather` with 8,000 bytes and a root that was 60 s late, the senders saw only `MPI_SUCCESS` although the provider logged 8,127 failures, and the job hung (2 of 2 runs). Without the limit it finishes with right results.
- A correct program with 3 GiB of pending `MPI_Isend` calls of 8 KiB was aborted, as an independent test of the fix found (`mpi-isend-backlog-aborts`).

So the extensions have no limit again, and such a receiver can run out of memory. Test: `ProviderBufferWindowTest.EveryExtensionAdmitsInjects`.

## Resolution

The limit is back, since both objections have an answer. Its error [ends the process](../failure-policy.md), so `coll/han` cannot ignore it. It is 4 GiB, above the program with 3 GiB, and `SPRAY_BUFFER_LIMIT_MIB` raises it.

The receiver enforces it over all peers, because the memory is the receiver's: a limit for each sender would grow with the job. Each peer adds its 4 MiB, which flow control grants without asking.
A share of the machine's memory was the alternative. It bounds nothing with many ranks on a host, and a program would fail on some machines only.

`ProviderMemoryTest` replaces the expected failure, which required 4 MiB without an error, and so a hang of the program above.
