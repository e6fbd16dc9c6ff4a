# A constant delay counted as a queue of probes

- **Found by** an independent test of the transport. 0.2.0 has no timeout here.
- **How it showed.** A link with 2 ms of extra delay that was also down for half of each 50 us timed out 1 or 2 writes in 5 of 6 seeds.
- **Cause.** The probe interval is at least twice the latest reply's queueing delay, which was measured from the configured round trip: 8 ms instead of 0.8.
- **Fix.** It is measured from the lowest round trip of the connection's replies. No write fails in the 6 seeds.
- **Cost.** Of 489 random jobs with a degraded, flapping, delayed or lossy NIC and timeouts of 3 to 100 ms, 88 have a failed write instead of 101. Two of the 88 are new, with one write each at a degraded NIC, where presumably the first reply had already met the queue. 26 are over 10% faster, and 5 slower, up to 1.5 times.
- **Limit.** A delay that begins after a timely reply to an earlier silence still counts as a queue.
- **What failed.** Expiring the round trip after four of them without an answer left 2 of 6 seeds; dividing the interval by the unanswered probes left 3.
- **Test.** `FlappingNicTest.test_constant_delay_does_not_lengthen_the_probe_interval`.
