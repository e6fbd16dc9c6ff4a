# A NIC that dropped 5% in one direction read as down

- **Found by** an independent test of the operator's tools: `operator-suspects-one-way-loss-reads-down`.
- **Cause.** A NIC counted as silent if it had observed no event. Only senders declare losses, so that held for every receiver.
- **Fix.** A NIC or a host is `down` if the sampled stripes show that next to nothing arrived from it or at it during its losses. A component that corruption revealed is no longer `delayed` for the duplicates of its lost ACKs.
- **What failed.** Counting the arrivals from a detection time before the first loss included those before the fault, and a host that crashed at 5 us read as `lossy`. Only the second half of a burst counts.
- **Test.** `SuspectsTest.test_nic_that_drops_packets_is_lossy`.
