# A GOAL rank was refused only after all its nodes were read

- **Found by** an independent test.
- **How it showed.** 100 million nodes exhausted 6 GiB.
- **Cause.** The limits were checked for each whole rank, and not for ranks ahead of their turn.
- **Fix.** They are checked after each statement.
- **Test.** `InputLimitTest.test_a_goal_rank_is_refused_at_its_first_node_above_the_limit`.
