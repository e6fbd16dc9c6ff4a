# `spray trace` showed the packets of a stopped host as delivered

- **Found by** an independent test of the operator's tools: `operator-trace-delivers-lost-packets`.
- **How it showed.** A pause cost 1,073 packets in summary.json. The trace had all 2,050 as `delivered`, so their repeats looked spurious. 0.2.0 has it too.
- **Cause.** Only the fabric's ports reported events.
- **Fix.** The NIC stage reports a traced packet that reaches a paused or crashed host. The trace joins it with the last hop of the same header that arrived within the NIC's latency, so the loss of a late duplicate does not count for its original.
- **Rejected.** Looking up the host's state at the arrival time: the NIC's latency can move a packet across a transition.
- **Test.** `test_packets_that_a_stopped_host_discards_are_lost` in `cli/trace_test.py`.
