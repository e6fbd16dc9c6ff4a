# A lossy NIC is missed under congestion

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** A NIC that drops 5% under a skewed all-to-all gives an empty suspects.csv: 8 of 8 seeds, as in 0.2.0. So does the receiver of an incast. Under a permutation it is named.
- **Cause.** If the receivers of half the lost packets have ECN marks, `has_losses_without_congestion` accepts only a NIC that is silent or down. [The earlier fix](bug-suspects-lossy-nic.md) is behind that branch.
- **Open.** No fix has been tried.
- **Test.** `KnownIssueDiagnosisTest.test_lossy_nic_is_named_under_congestion`.
