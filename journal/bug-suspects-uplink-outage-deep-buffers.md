# Open: behind deep buffers, an outage of a NIC's uplinks names its peer

- **Found by** an independent test of the suspects' fixes. 0.2.0 has the bug too.
- **Symptom.** In a ring with 1 MiB buffers, NIC 23 is silently down in direction `up` for 200 us. Only NIC 24 is named.
- **Cause.** Not examined. The fix for one-way outages does not cover this case.
- **Expected failure.** `KnownIssueDiagnosisTest.test_outage_of_the_uplinks_of_a_nic_behind_deep_buffers_names_it`.
