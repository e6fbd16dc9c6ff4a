# The last senders of an all-to-all reached each receiver in bursts

- **Found by** an independent test.
- **How it showed.** Beside a dead leaf, a pace of 0.60 to 0.85 in the last 300 us of an equal all-to-all of 128 NICs or more.
- **Cause.** The leaf's NICs end up to an eighth later than the others. A window of 100 packets then has 14 of their stripes, and two fewer are below 85%.
- **Fix.** Such a NIC has turns of one packet, from two rounds before the others can end. [Other designs](../default-fabric-failover.md) failed.
- **Cost.** Its ACKs take 1.5% of its ports in that time: 1.0093 to 1.0117 of the ideal time in twelve such jobs. A dead plane leaves all NICs equal, and their turns whole. So do a dead link and a round within a round trip, where short turns cost up to 1.2% (`ReceiversThatAreBehindGetNoIncast`).
- **Test.** `SlowLateLeafTest`.
