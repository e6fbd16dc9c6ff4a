# Healthy incasts had suspects

- **Found by** an independent test of the results: `results/suspects-healthy-small-incast`, `results/known-C2-suspects-healthy-small-buffers`, and seed 5000707 of its random scenarios.
- **Small writes.** A write's short last packet takes the highest plane of its stripe, so plane 0 gets more bytes in as many packets. Its queue at the receiver read as a slow plane, or without trimming as a lossy one:
  18 of 300 random healthy runs with writes of 4 to 33 kB, and now none. Late packets from several senders to one receiver must be later than a full queue explains, and losses at one receiver are overflows if its port has
  an overflow's ECN marks. Counting bytes would be exact, but adds work for each packet, and was not built. The cost: a delay shorter than the buffer's is missed on the link of an incast's receiver.
- **A sender named as down** (seed 5000707). Ten senders lost whole stripes at one receiver, and one of them happened to have few duplicates. The test for a small part of one receiver's events now applies to NICs too.
- **One connection**, in 3 of about 400 healthy runs of `survey_suspects.py`, all without trimming. Twice an overflow took 20 to 26 packets of one connection and plane within 13 us; the routes had different spines, and so
  counted as independent. Once a few late packets of other connections hid that the rest were one connection's standing queue.
  The latter's test fails without the fix only with the transport of that time. **Open:** without trimming, 1 of 215 healthy runs on further seeds (7200384, lasting) still named a link, for one overflow in one plane. After later changes of the transport that seed names nothing, so there is no expected-failure test; the cause is unchanged.
  A longer time limit for an overflow, and any number of senders, did not remove it. It has no expected-failure test, since any change of the transport's timing moves it to another seed.
- **Buffers of two packets.** 0.2.0 named a component. [The model with epochs](../suspects-in-time.md) had fixed that, without a test.
- **Tests.** `SuspectsTest.test_incast_of_writes_with_a_short_last_packet_names_nothing`, `test_incast_that_loses_whole_stripes_names_no_sender`,
  `test_overflow_of_one_connection_in_one_plane_names_nothing`, `test_standing_queue_of_one_connection_names_nothing` and `test_incast_with_two_packet_buffers_names_nothing`.
