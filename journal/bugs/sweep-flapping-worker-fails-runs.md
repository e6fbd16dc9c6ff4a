# One flapping worker failed run after run of a sweep

- **Found by** an independent test of the fixes to runs and sweeps: `cluster-sweep-flapping-worker-fails-runs`.
- **Symptom.** With one of two workers reconnecting every 0.4 s, runs ended with "30 attempts in a row failed", and the sweep with status 3.
- **Cause.** A run cannot quarantine its only worker, and the sweep's pool had no history: the lost worker was the idle one that replaced itself.
- **Fix.** The pool counts the losses of leased workers by state directory. After three, the worker gets no lease until it has stayed connected for twice `--worker-timeout`, which also resets the count. The quarantine does not apply if the pool has no other workers, or if no run can start without it.
- **Rejected.** Resetting the count only when the worker finishes a run: after three outages of the coordinator's network, the first worker to finish one would exclude all others for good.
- **Cost.** A run whose only worker is quarantined waits for another one, which may lack its checkpoint.
- **Tests.** `FlappingSchedulerTest`.
