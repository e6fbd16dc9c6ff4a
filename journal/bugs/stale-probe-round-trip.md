# A probe's old round trip thinned out all later probes

- **Found by** an independent test of [the fix for probe queues](short-timeout-overrides-grant.md), which caused it.
- **How it showed.** A NIC was slow for 20 ms in one step, and flapped in the next with outages of 0.9 ms. Writes timed out in 9 of 12 seeds, and in none on 0.2.0. The other fixes of the timers left 1 of 12.
- **Cause.** The probe interval is at least twice the latest reply's queueing delay, and only another reply replaced that value. A timeout then had 30 probes instead of 170.
- **Fix.** The value is ignored once data has progressed four of those round trips later, and a silence has lasted for four more. No timeout remains in the 12 seeds.
- **What failed.** Clearing it without the second condition. A ring into a NIC that stays at 20 Mbit/s, with a timeout of 10 ms, then had timeouts in 24 of 48 seeds instead of 7, since each step began with a flood of probes. Now 4 have one.
- **Rejected.** Clearing it at each silence: behind a standing queue every reply ends one.
- **Test.** `RegressionTest.SlowReplyOfAnEarlierStepDoesNotThinOutProbes`.
