# The P4 verdict expected ACKs and lone packets faster than a degraded port allows

- **Found by** an independent test of incasts. The lone packet was found in the search for the same mistake.
- **Symptom.** A receiver that transmits at 100 Mbit/s needs 328 us for 512 ACKs, and the fair-share time was 31 us. One write of 4 KiB from a NIC at 1 Gbit/s took its wire time, and was `broken` at 4.01.
- **Cause.** The fair-share time counted only data, as a fluid over all inbound ports.
- **Fix.** Beside a degraded NIC port, a write's time is the largest of the old one and two bounds: the ACKs at equal shares of the receiver's outbound ports, and the round trip of one packet on the fastest ports.
  The first incast is still `broken`, at 120 instead of 1,319: [the transport collapses](degraded-receiver-collapse.md). The lone write holds at 1.00.
- **Not chosen,** because each excuses more than a transport needs: adding the ACKs' time to the data's, and an ACK for each write or stripe. A sender's slow port raises only its own writes' time.
- **Check.** 297 random incasts with up to two degraded NICs or links, old against new; three more exceeded the survey's 8 s. The 60 without such a fault have the same evidence.
  All 53 that were `broken` with a planted defect, a single path through a silently dead plane, still are. Of 43 others, 7 now hold: three at 1.00 to 1.02 from 3.46 to 4.01, one at 1.00 from 7.79, and three at 1.93 to 2.69.
- **Not covered.** Fabric links that are all degraded, and the slow ACK between two writes with `overlap`.
- **Tests.** `FairShareTimeHasOneSlowAckForEachConnection` and `APacketAndItsAckEachCrossOneDegradedPort` in `metrics/incast_test.cpp`. Two more check that nothing else is excused.
