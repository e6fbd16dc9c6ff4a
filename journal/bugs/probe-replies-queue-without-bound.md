# Probe replies queued without a bound at a slow port

- **Found by** an independent test of the transport. 0.2.0 has it too.
- **How it showed.** 2,000 senders wrote 64 bytes each to a NIC that sends at 100 Mbit/s. About 345 writes timed out, at the default 100 ms.
- **Cause.** The receiver dropped late ACKs, but queued every probe reply. Senders probe 13 times faster than that link can answer, so the queue held repeats for some while others waited past their timeout.
- **Fix.** It drops a reply that would wait for more than a quarter of the timeout. Of 80 random incasts into such a NIC, 14 have timeouts instead of 23, and none has more.
- **Open.** Those traced are slow in both directions. Probes have priority there and keep the data out until the progress timeout, which takes 4,000 senders at the default timeout.
- **What failed.** Waiting 16 queueing delays after an answer before the next probe left 13 of the 14.
- **Tests.** `RegressionTest.SlowProbeRepliesDoNotQueueWithoutBound`. Expected failure: `KnownIssueProbeQueueTest`.
