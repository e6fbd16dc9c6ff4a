# Writes timed out over links that were up 1% of the time

- **Found by** an independent test.
- **How it showed.** A NIC whose links were up together for 300 ns in every 30 us failed writes, in 80 of 80 seeds.
- **Cause.** One probe in 100 passes, and its one held reply again one time in 100.
- **Fix.** A receiver adds held replies in proportion to the time since the previous such probe. Frequent probes, as on a slow link, get none, and a dead path causes none.
- **Result.** No failed write in those 80 new seeds.
- **Cost.** Up to 256 more headers for a probe that ends a long silence.
- **What failed.** A fixed count of 128 replies broke three tests.
- **Test.** `FlappingNicTest.test_up_time_of_one_percent_and_below_a_round_trip_causes_no_error`.
