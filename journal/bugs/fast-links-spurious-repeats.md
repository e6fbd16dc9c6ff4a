# Healthy fast links repeated a seventh of their short writes (partly fixed)

- **Found by** an independent test of the transport. 0.2.0 does not have it.
- **How it showed.** An all-to-all of 4 KiB with typical hardware repeated 14% of its packets over 30 steps at 400 Gbit/s, and 33% at 800.
- **Causes.** The healthy round trip exceeds the loss deadline there, so [each step suspended the measured peak](stale-loss-timeout-after-repair.md). An idle NIC allowed for one queue, which is less than the cables add.
- **Fix.** Only a peak above 8 R is suspended: 1.7% and 5.1%.
- **Undone.** With D below R, the bound of one queue needed a placed member or a known fault: 0.4% and 0.9%. But a first real loss was repaired later. One incast of lone packets took 1.4 times as long, and another had P4 `broken` in 8 of 8 seeds, against none.
- **Wrong guess.** The report and I blamed only the second cause. A wider bound alone left 12%.
- **Second fix.** Three steps still repeated 17% and 46%. A lone packet now waits for its query's reply if the NIC has several peers and no round trip between leaves has been within R + D. No repeat is left in 7 seeds at either rate.
- **Cost.** With typical hardware a real first loss is repaired as late as in 0.2.0. Of 400 random jobs on fast links, 4 take over 1.3 times as long, up to 1.55, and no verdict is newly `broken`.
- **What failed.** Several stripes instead of several peers made P4 `broken` in 15 of 200 jobs instead of 4. Testing the sample after its route's delay was subtracted left 23% at 800 Gbit/s.
- **Open.** A NIC with one peer still repeats its first lone packet. It has no sample, so it cannot tell undeclared latency from the dead link of an incast, where P4 needs that repeat.
- **Tests.** `FirstStepTest` and `LaterStepTest.HealthyFastLinksKeepTheirMeasuredTimers`. Expected failure: `KnownIssueFirstStepTest`.
