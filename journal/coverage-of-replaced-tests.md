# Replaced tests covered less than the originals

**Found by** an independent reading of the tests that replaced `path_evidence_test.cpp` and `route_weight_test.cpp`.

**Symptom.** Three of the eight original cases had no equivalent, so these defects would have passed:

- merging a route's `first_time` by maximum, or overwriting its `excess_delay_ns`;
- keeping a link in use although a marked packet waited far longer than a full queue explains;
- ignoring the answer to an initial probe in `PathHealth::handle_probe_reply`, or treating every answer as a sign of loss.

**Cause.** The logic moved from `RouteWeight` into its caller, and the tests stayed with the class. The new sample test's helper made every event with the same time and no delay.

**Fix.** `EventSampleTest.IsBoundedAndIndependentOfHowEventsAreDivided` varies the observer, time and delay again, and checks the merged values. `SymptomAttributionTest` drives `PathHealth` directly.

**Check.** Each of five planted defects (the two of each of the first and last items, and an inverted ECN condition) fails at least one of these tests.
