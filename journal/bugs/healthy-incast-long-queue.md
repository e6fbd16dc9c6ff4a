# A healthy incast timed out behind a queue far longer than the timeout

Found by an independent test of the transport's fixes. Both cases have 1 Gbit/s links and `transport.timeout = "5ms"`, and pass in 0.2.0.

| Incast | Symptom |
| --- | --- |
| 64 x 300 KiB, 16 MiB buffers, no trimming | 9 of 64 writes timed out |
| 128 x 775,193 B, 4 MiB buffers | Up to 4 writes timed out, and the receiver was named as down |

## Cause

The receiver answered throughout. The limit on a stall was 2 timeouts, or 16 without trimming, whatever the buffers: 10 and 80 ms here, where one full queue takes 34 and 134 ms.
A packet that was only queued could thus fail its connection. To get three attempts into that limit, a stalled connection also repeated its packets every quarter of a timeout, which lengthened the queue.
The same limit caused [the timeouts beside a dead plane](deep-incast-false-timeouts.md).

## Fix

A connection whose peer answers does not fail before one timeout and 32 loss deadlines have passed. A loss deadline bounds the time that a packet can be queued, so each of 32 attempts has had its chance.
The early repeats now need evidence of a loss, and their interval doubles. NSCC needs no evidence, since it has no rate from which to estimate the queue: with the rule, two of its jobs with an outage took 14 and 41 times as long. The probes of a peer that answers back off too.
On the default fabric the 32 loss deadlines are 1.4 ms, and change no limit for a timeout above that.

Random jobs at 1 to 100 Gbit/s, with buffers of 128 KiB to 64 MiB and timeouts of 2 to 100 ms, 200 of each kind:

| Fault | Jobs with a failed write, before | After | Time of the other jobs, after over before |
| --- | ---: | ---: | --- |
| None | 3 | 0 | 0.35 to 1.01 |
| A dead plane, spine or NIC link | 10 | 0 | 0.59 to 1.14 |

The cost: behind deep buffers, a path that carries control packets but no data is reported later.

## What failed

| Rule for the early repeats | Result |
| --- | --- |
| No evidence needed | The second incast repeated 767 queued packets, and its receiver was still named as down |
| Not with evidence of an overflow | The same: a stripe that is queued whole has no such evidence |
| None | Jobs with an outage took up to 19 times as long, waiting for the loss deadline |
| Only past the estimated queueing time | The same |
| Also after unanswered probes | Three jobs with a dead component took 1.4 times as long. A placed sibling and a known fault are therefore evidence too |

## Tests

`LongQueueTest` and `RegressionTest.DeadPlaneCausesNoTimeoutBehindDeepQueue`.
