# A NIC that dropped packets was not named

- **Found by** an independent test of the operator's tools: `operator-suspects-lossy-nic-missed`. A NIC that dropped 5% gave an empty file.
- **Cause.** A NIC was named only with four times as many losses as duplicates. Its fault drops ACKs too, and each of those duplicates a stripe, which gives about as many duplicates as losses.
- **Fix.** Duplicates are first set against the losses of whole stripes. The single losses must exceed twice the rest.
- **What failed.** The same balance for lost stripes named NICs beside a faulty plane or leaf, whose real losses were on the same connections. So did a few single losses among hundreds of duplicates; they must now be a quarter of those.
- **Test.** `SuspectsTest.test_nic_that_drops_packets_is_lossy`. The estimated loss rates were 4.8 to 5.0% for 5%, and 19% for 20%.
