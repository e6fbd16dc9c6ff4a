# Probes missed a flapping NIC's up intervals (partly fixed)

- **Found by** an independent test of the transport. 0.2.0 has it too, unless the period divides the timeout.
- **How it showed.** In an all-to-all with a NIC that is up for 100 us in each 10 ms, 3 to 10 writes timed out in each of 6 seeds.
- **Cause.** Probes are a 128th of the timeout apart, 780 us, so a connection can miss all ten up intervals. The flapping NIC's own probes did reach those peers.
- **Fix.** A probe from a silent peer triggers a probe on its route, at most one for each of the timer's. No write fails in the 6 seeds; with 50 us up, 2 to 9 do instead of 12 to 21.
- **Cost.** Of 489 random jobs with a degraded, flapping, delayed or lossy NIC and timeouts of 3 to 100 ms, 99 have a failed write instead of 101, one of them new. Ten are over 10% faster, and 4 slower, up to 1.57 times.
- **Wrong guess.** Probing all silent peers on a local link signal changed no count.
- **Open.** A NIC that only receives sends no probes, so its senders still depend on their timers.
- **Side effect.** With this fix and the two others of the probes, `RepairedVerySlowNicDoesNotDelayTheNextRecovery` passes, and is a plain test. [That bug](stale-loss-timeout-after-repair.md) remains in 3 of 8 seeds instead of 7, so an expected failure now runs all eight.
- **Tests.** `FlappingNicTest.test_probe_of_a_silent_peer_reveals_the_up_interval`. Expected failure: `test_up_time_below_the_probe_interval_causes_no_error`.
