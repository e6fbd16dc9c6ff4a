# Short up times and heavy loss timed writes out

- **Found by** independent tests of the transport. Earlier, partial fixes: [up times](flapping-nic-timeout.md), [up intervals](probes-miss-up-intervals.md), [heavy loss](crawl-under-heavy-loss.md).
- **How it showed.** A NIC that is up for 3 us in 30, or 100 us in 10 ms, or that drops 90% on its only plane, had writes end as `timeout`.
- **Causes.** A reply left at once, so it could never meet a later up interval. The eight probes of a round left together, and shared one fate. A NIC with one port had no plane for the copies of a reply.
- **Fix.** The peer also replies after a random time (`HeldProbes`). The probes of a round are staggered over its interval, so their number is unchanged with eight planes. With fewer [it rises](staggered-probes-exceed-packet-limit.md).
- **Result.** Runs with a failed write, of 400 new random jobs each: 85 and 39 with a flapping NIC, 33 and 3 with 50 to 97% loss. None is new. The others take 0.73 and 0.79 of their time, together with the other changes to loss recovery.
- **Cost.** Up to seven more replies to a probe. A held reply can postpone an error by an eighth of the timeout. Single runs are up to 3.9 times slower under flaps, and 12 times under loss; three earlier such scenarios took 0.52 to 1.04 of their time over 30 seeds.
- **What failed.**
  - Held replies with over 16 silent connections cut the failures of `ProbesOfManySilentPeersStayWithinPacketLimit` from 9,996 to 2,960, with 16 million packets for a limit of 6.
  - Staggering from the ninth probe let a slow plane end a brief outage and carry the data: 2.3 times as long.
  - `OnePacketWindowAdvancesThroughSlowFlappingLink` had passed by timing out. Its write then took 4.7 s, since a new constant delay counted as a queue. An urgent probe now measures the route's own delay: 1.1 s.
- **Wrong guess.** An earlier entry expected too few held replies to pass.
- **Open.** Up times below a round trip that are 1% of the period, rarely 5%, or with over 16 silent peers. A write under 95% loss still takes about 16 times its ideal time.
- **Tests.** `FlappingNicTest.test_up_time_below_*`, `RegressionTest.HeavyLossOnOnePlaneCausesNoError`. Expected failures: `KnownIssueFlappingNicTest`, `KnownIssueHeavyLossTest`.
- **A changed test.** `ProbeBackoffIsSuspendedForALimitedTimeAfterAStall` now divides all probes by the planes, since a staggered round has several first members. 17 mutants of the suspension's start, length and expiry
  gave the same verdicts with the old test on the old code and the new one on the new: 11 fail both.
