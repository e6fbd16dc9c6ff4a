# The memory estimate counted a brief loss for every step

- **Found by** an independent test of [the term for the delivery log](memory-estimate-delivery-log.md): `operator-v-estimate-counts-brief-loss`.
- **How it showed.** With 50% loss for 20 us in a run of 400 steps, the estimate was 271 MiB and the peak 17. A container of 256 MiB refused the run.
- **Cause.** The term applied the peak loss rate to the packets of all steps.
- **Fix.** It is scaled by the share of the steps that the loss can reach. Steps start at least `step_period` apart, so an interval reaches its whole periods and two more steps, also if steps overrun. Lasting loss keeps its estimate.
- **Test.** `BriefLossEstimateTest` in `cli/memory_test.py`.
