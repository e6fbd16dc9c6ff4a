# A long ring fell behind the all-to-all beside it

- **Found by** a survey of random failures.
- **How it showed.** Beside a dead leaf, the ring's receiver got 0.3 to 0.6 of its pace once its other senders had ended.
- **Causes.** Each connection of the all-to-all had the minimum share, which left the ring 3/8 of the ports, whatever its backlog. And no connection caught up towards a peer with a dead port if the NIC's round exceeded a round trip, although the ring's own turns are frequent enough for its grant to act.
- **Fix.** An all-to-all with a hint has the minimum share as a whole, and the limit on catching up follows the connection's own interval.
- **Result.** Of 160 such jobs 13 missed P3. The second change and the [short last turns](late-senders-end-in-bursts.md) leave 9, and the first 4. Short rounds have since returned to whole turns; [the survey](../default-fabric-failover.md) has the final count.
- **Cost.** Beside a write of 0.6 to 2.2 times its total size, an all-to-all now ends with that write, and not earlier. The step's time is the same: 1.0118 and 1.0124 of ideal.
- **Tests.** `RingBesideAllToAllTest`.
