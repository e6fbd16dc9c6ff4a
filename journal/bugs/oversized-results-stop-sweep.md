# Results that exceeded the coordinator's memory kept a sweep's small runs from starting

- **Found by** an independent test of the operator's tools, as a lead.
- **How it showed.** Under a data limit of 40 MiB, a sweep with 12 combinations of a million writes a step and 12 of two writes stopped with status 3 and no finished run. Under 70 MiB its first run stopped it. The largest runs start first, also in a resume.
- **Cause.** [The limit of ten failed messages](sweep-coordinator-memory-livelock.md) also counted each combination's one failure that defers it. And `std::bad_alloc` in a run's thread counted as a failure of the machine, which would strike every run.
- **Fix.** A failure that defers its run is not counted. The limit still ends the loop, since no run is deferred once only deferred ones are left. A failed allocation in a run's thread fails only that run, as in a sweep without workers.
- **Limit.** A refused thread of the coordinator still stops the sweep. Under the 40 MiB limit, of which thread stacks take most, that happened after the second combination, so the tests use stacks of 1 MiB.
- **Wrong guess.** That the workers' memory was the cause: with 12 combinations that exceed it, all 12 small ones finished already, on one worker and on two.
- **Tests.** `test_messages_of_ten_combinations_that_exceed_the_coordinators_memory` and `test_results_that_exceed_the_coordinators_memory` in `cli/sweep_test.py`.
