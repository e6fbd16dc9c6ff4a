# A probe's old round trip thinned out all later probes

- **Found by** an independent test of [the fix for probe queues](bug-short-timeout-overrides-grant.md), which caused it.
- **How it showed.** A NIC was slow for 20 ms in one step, and flapped in the next with outages of 0.9 ms. Writes timed out in 9 of 12 seeds, and in none on 0.2.0. The other fixes of the timers left 1 of 12.
- **Cause.** The probe interval is at least twice the latest reply's queueing delay, and only another reply replaced that value. A timeout then had 30 probes instead of 170.
- **Fix.** The value expires once data has progressed four of those round trips later. No timeout remains in the 12 seeds, or in 80 new ones with three kinds of earlier fault.
- **Rejected.** Clearing it at each silence: behind a standing queue every reply ends one.
- **Test.** `RegressionTest.SlowReplyOfAnEarlierStepDoesNotThinOutProbes`.
