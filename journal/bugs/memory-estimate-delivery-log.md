# The memory estimate lacked the delivery log under heavy loss

- **Found by** a review of the delivery log's cost, with silent loss in every plane.
- **How it showed.** 400 steps of a 64 KiB ring on 2 hosts at 35% loss peaked at 79 MiB; `spray check` said 16.
- **Cause.** The log samples 32,768 of the planned stripes, and retransmissions at the same rate. Each is a stripe of its own, so the log grows 20-fold at such rates. The term for evidence counted one step's losses.
- **Fix.** A term for the logged retransmissions of all steps, fitted to 19 runs at 0.1 to 40% loss. Runs without loss in every plane keep their estimate.
- **Test.** `SlowMemoryEstimateTest.test_retransmissions_of_many_steps`.
