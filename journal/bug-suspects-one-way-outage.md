# A one-way outage of a NIC names its peer

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** A NIC of a ring whose uplinks are silently down for 100 us is missed, or its healthy receiver is named alone: 7 of 8 seeds (0.2.0: 8).
- **Cause.** The outage drops the NIC's ACKs too, so its source has 966 losses and 465 duplicates, and `has_losses_without_congestion` rejects it. Its lost data forms a second source on its receiver, which passes.
- **Open.** No fix has been tried.
- **Test.** `KnownIssueDiagnosisTest.test_outage_of_the_uplinks_of_a_nic_names_it`.
