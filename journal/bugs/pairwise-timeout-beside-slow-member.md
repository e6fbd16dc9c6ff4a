# One dead NIC link ended the order of a pairwise exchange

- **Found by** an independent test.
- **How it showed.** 128 NICs with 4 MB and a window of 2 fell to 0.77 of seven ports for 2 ms, with 125,000 trims.
- **Cause.** The slow NIC falls an eighth of a write further behind in each round, and the first members that meet it wait for all of that. A wait above a fixed timeout ended the order, and the refusals spread that.
- **Fix.** The timeout of round r has r more wire times, which is the lag of a member at half of its rate.
- **Result.** 0.94 of seven ports. Eight new exchanges of 64 to 128 NICs beside a dead link go from 1.084 of their ideal time to 1.008. Healthy ones do not change.
- **Cost.** A crash in round r holds up the other members for r more wire times.
- **Open.** The total holds, but single receivers still idle while the lag reaches them, so all eight still miss P3's windows of 20 us.
- **Test.** `SlowPairwiseFailoverTest.test_lag_of_a_member_with_a_dead_link_does_not_end_the_order`.
