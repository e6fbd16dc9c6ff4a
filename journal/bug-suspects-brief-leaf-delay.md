# A brief delay of a fully loaded leaf is not named (open)

- **Found by** an independent test of the suspects.
- **Symptom.** Under a ring on two planes, a leaf delays by 3 us for 30 us. It is missed in 10 of 10 seeds, as in 0.2.0, and in 2 of 10 before [the fix for gradual queues](bug-suspects-two-plane-ring.md).
- **Cause.** Over the whole run the leaf has excess marks and its nominal traffic, so `has_delay_step` requires a large step.
- **Why it is open.** Undoing that fix would name healthy components, which is worse than a miss. No other fix was tried. The leads are to measure traffic and marks around the step's onset, or to accept a step that later ends.
- **Test.** `KnownIssueSuspectsTest.test_brief_delay_of_a_fully_loaded_leaf_is_named`, an expected failure.
