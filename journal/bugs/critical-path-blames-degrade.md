# The critical path charged a degrade for the queues of the healthy fabric

- **Found by** an independent test of the operator's tools. 0.2.0 has it too.
- **How it showed.** A NIC at 99 of 100 Gbit/s got 14.8 us, 61% of the step, where `--control` measured 0.2 us.
- **Cause.** The last packet was charged a full queue at the degraded rate, or the whole wait after a trim, however small the change of rate.
- **Fix.** Both waits are multiplied by the share of the nominal rate that the fault removes. The charge is still an upper limit, since the packet's real wait at that link is not recorded.
- **Test.** `CriticalPathTest.ChargesADegradeOnlyForTheRateThatItRemoves`.
