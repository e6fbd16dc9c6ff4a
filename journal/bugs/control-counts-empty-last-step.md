# A control's time included a last step without writes

- **Found by** an independent test.
- **How it showed.** `--control` said that a dead leaf saved 5.8%, where it cost 16.6%.
- **Cause.** The control's time counted the start of an empty step, and the run's did not.
- **Fix.** Both skip it.
- **Test.** `FaultCostTest.test_a_last_step_without_writes_is_no_part_of_the_controls_time`.
