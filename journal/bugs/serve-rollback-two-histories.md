# A rollback of `spray serve` showed clients and `--output` two histories

**Found by** independent tests of `spray serve` and of its clients.
Scripts: `serve/rollback-suspends-fault`, `clients/rollback-replays-fault`, `serve/rollback-reorders-steps`.

**Symptoms.** After the loss of a worker, writes succeeded through a NIC that was down for ever, or timed out in an outage
that had ended. In summary.json a step started before its predecessor.

**Causes.**

1. The new epoch applied clients' writes at the checkpoint's time. The gateway only hid that time from `spray_get_time`.
2. The epoch repeats committed steps without the clients' traffic, so they end earlier than their committed results say.
   The first new step started at the recomputed time.
3. Found while reading the code: `spray inject` during the catch-up also used the recomputed time, so a fault could begin, and end,
   before writes that had already succeeded.

**Fix.**

1. An owner defers a write until its time has reached `GatewayStatus::client_time`. Later inputs of that NIC wait behind it, so their order holds.
2. Each step's report carries the start of the next one. The plan of a new epoch has that time as the minimum start of its first uncommitted step.
3. Rank 0 puts the clients' time into each round's summary, and an injected fault starts no earlier.

**Options not taken.** The gateway could announce the restart only after the catch-up, which needs no queue. But a write that is posted after
`spray status` says "running" would then fail. Cutting the output back to the checkpoint would need a copy of the writer's state for every step,
and would delete finished steps.

**Cost.** A write after a rollback waits for the catch-up: up to a checkpoint interval of simulation, or the whole run with `--checkpoint-interval 0s`.
Not measured. If the repeated steps end later than the committed ones, the output has a gap there.

**Tests.** `RollbackTest.KeepsFaultInForce`, `CompletesWriteAfterTimeOfItsPost` and `InjectsNoFaultBeforeTimeThatClientsHaveSeen`;
`ServeTest.test_steps_stay_in_order_after_rollback`. The first version of the last one passed without the fix: it had left the default step
period of 300 ms, which absorbs the clients' delay.
