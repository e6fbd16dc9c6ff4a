# A short timeout overrode a slow receiver's grant (partly fixed)

- **Found by** a survey for [the timeouts behind long queues](healthy-incast-long-queue.md), with a receiver or plane degraded to a half, a quarter or a tenth of its rate.
- **Symptom.** 17 of 200 jobs had timeouts, and one did not end within 30 s. With the longer progress timeout, two of the 17 did not end either.
- **Cause.** A sender waited at most a sixteenth of the timeout for its grant, so a short timeout forced a minimum rate. With 2 ms, 32 senders offered 43 times what a receiver of 200 Mbit/s could take, and their queries, which have priority, then filled its ports.
- **Fix.** The bound is at least one loss deadline, which the progress timeout now allows for. All 200 jobs end, and 2 have timeouts.
- **Cost.** A sender with a long wait learns later of a better grant. Of 300 other jobs with timeouts of 2 to 100 ms, six took 1.10 to 1.48 times as long. A bound of 4 or 100 loss deadlines removed no further timeout.
- **Remainder.** Both remaining jobs have no trimming, one plane at a tenth of 1 Gbit/s, 128 KiB buffers and 64 or 128 senders. Nine in ten packets are dropped, and some connections place nothing for 16 timeouts of 5 or 20 ms.
- **Tests.** `RegressionTest.SlowReceiverKeepsItsGrantUnderAShortTimeout`.

## Lockouts and probe queues

A second survey had 40 incasts of 16 to 128 senders into a NIC or plane at 100 Mbit/s, on links of 1 or 10 Gbit/s, with timeouts of 2 to 20 ms. 15 had timeouts, some with trimming.

| Cause | Fix | Jobs with timeouts |
| --- | --- | --- |
| The receiver does not know its rate, and grants nine times as much. A connection can lose every packet until its progress timeout, while the peer answers each probe | Probe replies say when the peer last took new bytes with an ECN mark, and the progress timeout runs from then | 10 |
| Probes have priority, and those of all senders filled the slow link, so that every write failed | The interval is at least twice the queueing delay of the latest reply, and the pause after an answer grows with the stall. The first fix applies with trimming too | 5 |

Each extension needs another sender's progress, so a run still ends. Late ACKs could end each silence before its first probe, so a connection that has used half of its progress timeout sends that probe anyway.

Of 60 new seeds, 19 failed before and 7 after, with timeouts of 2 and 5 ms. One of them takes over 15 s to simulate with either version.

- **Cost.** A connection whose probes pass and whose data does not fails only after its receiver's congestion ends.
- **Open.** The rest have a timeout of 2 ms, in which the link carries 3 to 6 headers of each sender. The probes that precede the first reply queue for longer than that. The grants are still too high, so most packets are dropped.
- **Tests.** `RegressionTest.LockoutAtADegradedReceiverCausesNoTimeout` and `ProbesDoNotStarveADegradedReceiver`. Expected failure: `KnownIssueProbeQueueTest`.

### Longer deadlines, not kept

100 new incasts into a NIC at 100 Mbit/s, of which 17 have timeouts. Each row includes those above it.

| Change | Jobs with timeouts |
| --- | ---: |
| The deadline of a silence is later by four times the replies' recent queueing delay, with [the limit on queries](one-port-queries-fill-queue.md) | 16 |
| So is the progress timeout | 10 |
| Replies to queries measure that delay too | 9 |

The expected failure's scenario then failed in 2 of 8 seeds instead of 7, but still in its own. A dead peer would be reported up to four timeouts later, and three or four of the jobs ran for over 10 s. A sender whose first probe meets the full queue has no sample.
