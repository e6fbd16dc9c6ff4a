# A one-way outage of a NIC names its peer

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** A NIC of a ring whose uplinks are silently down for 100 us is missed, or its healthy receiver is named alone: 7 of 8 seeds (0.2.0: 8).
- **Cause.** The outage drops the NIC's ACKs too, so its source has 966 losses and 465 duplicates, and `has_losses_without_congestion` rejects it. Its lost data forms a second source on its receiver, which passes.
- **Fix.** A NIC that was silent needs only 1.5 lost packets for each duplicate, in place of 4: behind late ACKs, packets still arrive. Its fault then explains the losses at its receiver. 0 of 8 seeds fail now, and 150 seeds of `survey_suspects.py` give the same figures as before.
- **Test.** `DiagnosisTest.test_outage_of_the_uplinks_of_a_nic_names_it`.
