# A NIC with only local peers ignored the silent plane that its scan found

- **Found by** an independent test.
- **How it showed.** A ring in host order lost 2,304 packets to a plane that had failed silently 150 ms before the step.
- **Cause.** The scan made its own port suspect only if the NIC had a peer on another leaf. A suspect port is probed through the NICs of its leaf, so it needs none.
- **Fix.** That condition is gone.
- **Test.** `KnownFaultTest.test_scan_of_a_nic_whose_peers_are_on_its_leaf`.
