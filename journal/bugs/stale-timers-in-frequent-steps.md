# A repaired delay kept the timers long if steps were frequent

- **Found by** an independent test of the transport. 0.2.0 has it too.
- **How it showed.** An incast's receiver was delayed or slow for 1 ms. A plane failed 5 ms later, and that step took 2.3 to 6.7 ms instead of 0.14.
- **Cause.** [The peak was suspended](stale-loss-timeout-after-repair.md) only after two idle loss timeouts, and a step every 2 ms left no such gap.
- **Fix.** Two loss timeouts without a long round trip or a late ACK suspend it too. After the slow NIC, the step takes 0.17 ms instead of 2.6.
- **Cost.** None was measured: alone it changed no outcome of 400 random jobs with a slow NIC.
- **Limits.** A failure within those two loss timeouts still meets the long timers. The variant with the slow NIC still has P4 `broken`, as it has without the later failure and in 0.2.0: its first step takes 3.1 ms.
- **Test.** `SlowImpairedPlaneIncastTest.test_repaired_delay_does_not_slow_a_later_failover`.
