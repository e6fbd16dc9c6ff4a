# A slow port was first seen before its fault

- **Found by** an independent test.
- **Symptom.** On typical hardware, a degrade at 0 us had `first_seen_ns` -416.
- **Cause.** The event's time is that of the NIC's next fetch, which precedes the end of the port's backlog by the NIC's latency.
- **Fix.** The time of the observation adds that latency.
- **Test.** `SuspectsScaleTest.test_incast_does_not_confirm_the_peer_of_a_slow_link` checks each row's time.
