# A sweep test depended on the order of concurrent events

- **Found by** repeating the sweep, resume and overwrite tests on a loaded machine.
- **How it showed.** `test_results_that_exceed_the_coordinators_memory` expected "run-1: failed" before "run-0: finished". In 2 of its first 5 runs without a tracer or pauses, the order was the opposite.
- **Cause.** The test was wrong. A run releases its worker before it writes its last step, so the next run proceeds meanwhile.
- **Fix.** The test accepts both orders. To show that the failure did not stop the sweep, it now also requires status 3 without the message of `stop_sweep`, or a further epoch of a run that was queued again.
  Each logged event has its own deadline, where the ten combinations of the other test shared one.
