# A slow NIC's loss timers outlasted its repair

- **Found by** an independent test of the transport. 0.2.0 has it too, up to 7 times milder.
- **How it showed.** A NIC is degraded for 20 ms in one step. In the next, 280 ms later, a plane dies: the step took 1.3 to 38 ms against an ideal of 86 us, and P3 was `broken`. Without trimming, an incast after such a fault took 5.6, 5.0 and 3.0 ms in three fault-free steps.
- **Cause.** `peak_rtt` rises to an eighth of the timeout, and decayed only with samples, by 1/256 each.
- **Fix.** The first sample after an idle time suspends a peak above the loss deadline. A late sample or a late ACK restores it. Those steps take 94 to 96 us, and the incast's 1.7, 1.4 and 1.4 ms. Runs whose round trips stay below the loss deadline are unchanged.
- **What failed.** Discarding the peak for good: under a lasting fault each step learned it again, and 11 of 400 random jobs were over 10% slower, up to 2.3 times.
- **Cost.** Of 600 new random jobs with a lasting or repaired delay or degradation, 67 changed: 13 are over 10% faster, up to 200 times, and 5 over 10% slower, up to 1.4 times.
- **Limit.** The old timers apply until the step's first ACK, so an outage of every path at its very start is still noticed late.
- **Test.** `LaterStepTest.RepairedSlowNicDoesNotDelayTheNextRecovery`.
