# Open: a plane that was lossy for 0.5 ms slows steps for 75 ms

- **Found by** an independent test of the simulated transport: `core-repaired-plane-slow`.
- **How it showed.** An all-reduce runs every 3 ms on two planes of two spines. After 528 us of 20% corruption in one plane, 24 steps take 907 to 984 us instead of 590. In 0.2.0 they take at most 653 us.
- **Cause.** Not established. The duration matches the longest penalty, 4,096 unloaded round trips, and only ports have a loss test that ends one.
- **No fix was tried.** It would change a heuristic, and no time was left to look for regressions.
- **Test.** `KnownIssueStepTimeTest.test_repaired_plane_does_not_slow_frequent_steps`, expected to fail.
