# A sweep's coordinator without memory dropped its workers endlessly

- **Found by** an independent test under resource limits: `operator-v-coordinator-memory-livelock`.
- **How it showed.** Under a data limit of about 34 MiB the log alternated between "is lost: std::bad_alloc" and "has joined", hundreds of times in 10 s.
- **Cause.** A failed allocation on the network thread closes that connection. The sweep counted it as the worker's loss, and the worker joined again at once.
- **Fix.** The tenth such failure of one worker's connection, with no run finished in between, stops the sweep with status 3. Fewer are tolerated, since results that arrive together can exhaust the memory briefly.
- **Not examined.** The coordinator of a single run.
- **Test.** `test_a_coordinator_that_lacks_memory_stops` in `cli/sweep_test.py`.
