# Probes missed the up times of a flapping NIC

- **Found by** an independent test.
- **How it showed.** With an up time of about a round trip, a short step took milliseconds. With a shorter one and over 16 silent peers, writes timed out.
- **Cause.** Behind deep buffers no stall was long enough to mark the path as flapping, so the probes backed off. With over 16 silent connections no probe asked for a held reply.
- **Fix.** A second outage soon after the peer's return ends the backoff. Held replies are requested while the timeout has room for four of each connection.
- **Cost.** 10% more control packets beside flaps.
- **Test.** `FlappingNicTest.test_up_time_of_one_round_trip_behind_deep_buffers_delays_no_recovery`, and `test_up_time_below_a_round_trip_with_31_silent_peers_causes_no_error`.
