# Receivers of a pairwise exchange idled for the lag of one member

- **Found by** an independent test.
- **How it showed.** Beside a dead link or leaf, or after a late start, single receivers placed nothing for over 20 us, long after the failure.
- **Cause.** Slots make a member wait for the one above it, but not for the one below.
- **Fix.** The members [follow the latest one](../pairwise-schedule.md).
- **Limit.** It needs equal sizes, a window above 1, and clocks that agree within half a round trip.
- **Test.** `PairwiseScheduleTest.test_each_receiver_of_a_pairwise_exchange_beside_a_dead_link`.
