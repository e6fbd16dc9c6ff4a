# False timeouts in an incast behind deep buffers

An independent test of this release's transport fixes found both cases, at 1 Gbit/s with 128 senders.

| Script | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `transport-deep-incast-times-out-without-fault` | With no fault, 16 MiB buffers and a timeout of 20 ms, 9 to 15 writes failed; 0.2.0 failed none | [An earlier fix](false-timeouts.md) declared a stripe lost after half a timeout without progress. It was only queued, and the repeats lengthened the queue beyond the progress timeout | That happens after 1.25 timeouts, which leaves three attempts |
| `transport-dead-plane-times-out-deep-incast` | With a dead plane and 4 MiB buffers, up to 4 writes failed | Nothing was sent while a stripe waited for its loss timeout, and the connection then failed before its first probe | A connection with an overdue stripe probes after half a timeout without an answer, and probes for at least a quarter of the timeout |

Failed writes in 8 seeds of the first case, with the probes in place:

| Rule for the repeat | Failed |
| --- | ---: |
| After half a timeout | 102 |
| The same, but not with evidence of an overflow | 102 |
| The same, but not after a measured queue of a 32nd of the timeout | 86 |
| The same, but at an age of 16 query timeouts | 33 |
| After 1.25 timeouts (kept), 1.5 timeouts, or never | 0 |

I expected the measured round trip to tell a queue from a loss. It does not; presumably the samples lag too far behind the queue.
600 scenarios of the earlier fix's kind, a busy NIC and a brief fault, still have no timeout.

## What remained

With a fault and a queue that can exceed the progress timeout, writes still failed. Of 28 scenarios that failed in a survey of 466, 13 still did, with 1 to 337 writes; a few of them fail more writes than before
(337 instead of 284 of 512). The 434 that passed still do.

Two of the 13 pass in 0.2.0: 64 and 128 senders with `adaptive`, entropy labels, 64 MiB buffers, two spines and a timeout of 20 ms. They also fail without the early repeat, and the change that caused them was not found.
[A progress timeout that grows with the buffers](healthy-incast-long-queue.md) was the later fix.

## Tests

`RegressionTest.SlowDeepIncastKeepsItsQueuedPackets` and `DeepIncastProbesItsReceiverBeforeTheTimeout`. `DeadPlaneCausesNoTimeoutBehindDeepQueue` has the first of those two scenarios.
