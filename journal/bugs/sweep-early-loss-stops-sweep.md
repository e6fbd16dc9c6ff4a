# A worker that was lost during the setup of its run stopped the sweep

- **Found by** an independent test of the fixes to runs and sweeps: `cluster-sweep-early-loss-stops-sweep`.
- **Symptom.** Status 3 with "output directory run-1 holds an earlier run". A regression of [deferring runs](oversized-run-kills-sweep-workers.md).
- **Cause.** The deferred run was interrupted after it had created its directory and before it reported its id, so its second start was taken for a first one.
- **Fix.** The sweep records which runs it has started. A repeated run without an id has computed nothing, and overwrites its directory.
- **Test.** `sweep_test.SetupLossTest`, which blocks the setup with a FIFO as the list file.
