# Fixed: a dead plane also names a NIC that has no data packets

- **Found by** a survey of incasts with random faults.
- **Symptom.** Beside the plane, a healthy NIC was `down`, with one port event and no data packets. 0.2.0 named only the plane in the test's scenario.
- **Cause.** `is_cause` compared the port events of the two suspects for each data packet, and by that measure the NIC had far more.
- **Fix.** A similar number for each used port explains them too.
- **Result.** 2,000 incasts: runs with a wrong suspect 16 to 12. None of those or of 4,800 other runs became worse.
- **Failed.** Comparing only by ports added a wrong suspect in 8 of 6,000 runs.
- **Test.** `FaultScopeTest.test_port_signal_of_a_dead_plane_names_no_nic_without_data`.
