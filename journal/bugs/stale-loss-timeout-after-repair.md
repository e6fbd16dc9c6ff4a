# A slow NIC's loss timers outlasted its repair

- **Found by** an independent test of the transport. 0.2.0 has it too, up to 7 times milder.
- **How it showed.** A NIC is degraded for 20 ms in one step. In the next, 280 ms later, a plane dies: the step took 1.3 to 38 ms against an ideal of 86 us, and P3 was `broken`. Without trimming, an incast after such a fault took 5.6, 5.0 and 3.0 ms in three fault-free steps.
- **Cause.** `peak_rtt` rises to an eighth of the timeout, and decayed only with samples, by 1/256 each.
- **Fix.** The first sample after an idle time suspends a peak above the loss deadline. A late sample, a late ACK or an unanswered query restores it. After 1 Gbit/s that step takes 94 us; after 100 and 10 Mbit/s it takes 1.3 and 0.5 ms, instead of 5.3 and 38. Runs whose round trips stay below the loss deadline are unchanged.
- **What failed.** Discarding the peak for good: under a lasting fault each step learned it again, and 11 of 400 random jobs were over 10% slower, up to 2.3 times.
- **A regression.** Without the rule for queries all those steps took 94 to 96 us. But an independent test of the fix found timeouts in 8 of 8 seeds under a lasting 20 Mbit/s with a timeout of 10 ms. With the rule 3 of 8 had one, as without any suspension; those came from [another change](stale-probe-round-trip.md). Requiring a real idle time, which is kept, changed nothing; nor did waiting for a second query.
- **Cost.** Before that rule, of 600 new random jobs with a lasting or repaired delay or degradation, 67 changed: 13 are over 10% faster, up to 200 times, and 5 over 10% slower, up to 1.4 times.
- **Limit.** The old timers apply until the step's first ACK, so an outage of every path at its very start is still noticed late.
- **Tests.** `LaterStepTest.RepairedSlowNicDoesNotDelayTheNextRecovery`, `RegressionTest.LastingDegradationKeepsItsTimersInLaterSteps`.
- **The rest.** An unanswered query restored the peak, and a dead plane causes those too. [Queries of low priority](requests-starve-slow-link.md) no longer need that rule. After 100 Mbit/s the step takes 93 to 104 us in 24 seeds, against up to 3.1 ms in 16. Test: `LaterStepTest.RepairedVerySlowNicDelaysNoRecoveryInEightSeeds`.
