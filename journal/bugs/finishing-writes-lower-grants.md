# The ends of long writes lowered an incast's grants

- **Found by** an independent test of the transport. [The room for short writes](incast-beside-other-traffic.md) caused it.
- **How it showed.** A jittered 10-to-1 incast of 4 MB beside a sender's dead link broke P3 in 4 of 6 seeds.
- **Cause.** All load without a share lowered the multiple's floor. That included the last stripes of long writes, which release their share early, and whose load is gone when the lower grants act.
- **Fix.** Only short writes lower the floor. All 6 seeds are `held`.
- **Cost.** 538 random mixed incasts take 0.94 to 1.03 of their time, and 41 verdicts are `broken` instead of 42, none of them new. 404 jobs with faults take 0.91 to 1.09.
- **Wrong guesses.** Removing the pause after an overload, the headroom, the minimum share of finishing senders or the credit's inverse bonus left 3 or 4 seeds `broken`.
- **Test.** `JitteredIncastTest.test_ends_of_long_writes_do_not_lower_the_grants`.
- **Effect on two expected failures.** Their seeds passed after this change, although their bugs remain, so those seeds are now plain tests. One is [the pairwise all-to-all](pairwise-all-to-all-dead-plane.md).
  The other is the uneven all-to-all beside a dead leaf: with `--control`, seeds 103, 105, 119, 121 and 123 of 101 to 130 are `broken`, and the expected failure has the first three. Without a control, 8 of the 30 are `inconclusive`, against 11 before.
