# A lossy NIC is missed under congestion

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** A NIC that drops 5% under a skewed all-to-all gives an empty suspects.csv: 8 of 8 seeds, as in 0.2.0. So does the receiver of an incast. Under a permutation it is named.
- **Cause.** If the receivers of half the lost packets have ECN marks, `has_losses_without_congestion` accepts only a NIC that is silent or down. [The earlier fix](suspects-lossy-nic.md) is behind that branch.
- **Fix.** Congestion drops the packets of all senders to one receiver. With trimming, a NIC or host is therefore also faulty if it loses its own packets to three or more receivers, beyond its duplicates and five times the rate of the rest of the fabric.
  0 of 8 seeds fail now, and 150 seeds of `survey_suspects.py` give the same figures as before. In 783 random healthy runs, most with small buffers or oversubscription, the change added no suspect.
- **Test.** `DiagnosisTest.test_lossy_nic_is_named_under_congestion`.
- **The receiver of an incast** sends no data. It is named for the losses in [the delivery log](../suspects-delivery-log.md) that no queue explains: `DiagnosisTest.test_lossy_receiver_of_an_incast_is_named`.
