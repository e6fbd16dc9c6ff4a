# Writes timed out although each direction had a plane

- **Found by** an independent test of the transport. 0.2.0 has both cases.
- **How it showed.** A NIC that only transmits on one plane and only receives on the other failed all its writes once it had 17 peers. So did two NICs that cannot receive on opposite planes.
- **Causes.** With over 16 silent connections no probe asked for a reply on another plane. Probes avoided links that are signalled down, and the copies of a reply avoided retired ports.
- **Fix.** One probe in eight asks. Such probes and their copies take every plane. A reply on another plane leaves a signalled port retired, so that its directions are probed.
- **Result.** Of 100 new random jobs of the first kind, 69 had failed writes and none has; of 400 of the second, 179 and none.
- **Cost.** 12% more control packets with 10,000 silent connections. Of the 400, 16 jobs are over 1.3 times faster and 8 that much slower, up to 2.8.
- **What failed.** Unequal cables looked like a queue, which suppressed the copies for good: 7 of 60 jobs. That evidence now expires. A reply that followed the link signal restored the port, and its directions were never probed: 3 of 400.
- **Tests.** `RegressionTest.OneWayPortsWithManyPeersCauseNoError` and `OppositeTransmitOnlyPortsCauseNoError`.
