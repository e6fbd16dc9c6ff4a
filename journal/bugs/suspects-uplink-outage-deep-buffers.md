# Behind deep buffers, an outage of a NIC's uplinks names its peer

- **Found by** an independent test of the suspects' fixes. 0.2.0 has the bug too.
- **Symptom.** In a ring with 1 MiB buffers, NIC 23 is silently down in direction `up` for 200 us. Only NIC 24 is named.
- **Cause.** The NIC's lost data and its lost ACKs form two sources. That of the ACKs has as many duplicates as losses and is rejected, and that of the data goes to the receiver.
- **Fix.** In [the delivery log](../suspects-delivery-log.md), the NIC's outbound packets and its peer's inbound ones are the same outage. Of the two, the one on more declared losses, which include the ACKs', is named; with as many, both are.
- **Test.** `DiagnosisTest.test_outage_of_the_uplinks_of_a_nic_behind_deep_buffers_names_it`.
