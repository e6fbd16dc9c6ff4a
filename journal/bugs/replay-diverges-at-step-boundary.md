# A replay from a checkpoint at a step boundary diverged

- **Found by** an independent test of the cluster: `cluster-replay-diverges-at-step-boundary`.
- **How it showed.** With back-to-back lossy steps, up to 3 of 32 replays logged `diverged`, and the run rolled back although it had a spare. The results were right. 0.2.0 has it too.
- **Cause.** Every restore made the NICs look up their link signals again, which is an event at time 0 for a NIC with a timer. If the next round ran no window, its status announced that event. The original's did not, and the history checksum covers every status.
- **Fix.** An image has the number of faults that its leaf has seen. Only a restore with another number invalidates the signals.
- **Rejected.** Invalidating at each save as well: a live replica saves nothing, and would diverge instead.
- **Measured.** With restores at random rounds and at every step's end, the statuses differed in 93 of 501 scenarios, and now do in none. The independent test's script diverged in its fourth replay, and now does in none of 80.
- **Test.** `DeterminismTest.RestoredLeavesReportTheSameStatusInEveryRound`. The earlier tests compared only the results.
