# An injected fault changed a finished step

Found by an independent test of the cluster (`cluster/inject-after-committed-step`): after a lost worker, `spray inject` put a fault into the
idle time between two steps. The run's `steps[0].ideal_ns` was 8207116, and that of its scenario.toml 8930946.

**Cause.** The earliest start of a fault was the end of the last simulated window. A step's ideal time and bottleneck read every fault up to
the next step's start, and that step's results were already written.

**Fix.** `OwnerLoop::get_fault_horizon` is at least the start of the current or next step. Steps, checkpoints and injections all use it.
Under `spray serve` it is not: clients run in that idle time, and a fault would wait for up to a step period.

**Cost.** A fault that is injected between two steps starts with the next step, when the fabric has traffic again.

**Test.** `InjectionTest.NoFaultStartsInTheIdleTimeOfAFinishedStep`.
