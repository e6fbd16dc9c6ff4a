# Healthy fast links repeated a seventh of their short writes (partly fixed)

- **Found by** an independent test of the transport. 0.2.0 does not have it.
- **How it showed.** An all-to-all of 4 KiB with typical hardware repeated 14% of its packets over 30 steps at 400 Gbit/s, and 33% at 800.
- **Causes.** The healthy round trip exceeds the loss deadline there, so [each step suspended the measured peak](bug-stale-loss-timeout-after-repair.md). An idle NIC allowed for one queue, which is less than the cables add.
- **Fix.** Only a peak above 8 R is suspended: 1.7% and 5.1%.
- **Undone.** With D below R, the bound of one queue needed a placed member or a known fault: 0.4% and 0.9%. But a first real loss was repaired later. One incast of lone packets took 1.4 times as long, and another had P4 `broken` in 8 of 8 seeds, against none.
- **Wrong guess.** The report and I blamed only the second cause. A wider bound alone left 12%.
- **Open.** The first step has no samples yet. Three steps repeat 17% and 46%.
- **Tests.** `LaterStepTest.HealthyFastLinksKeepTheirMeasuredTimers`. Expected failure: `KnownIssueFirstStepTest`.
