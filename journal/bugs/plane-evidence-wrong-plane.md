# On UDP, `sent_packets` was counted on the wrong planes

- **Found by** an independent test of the clients, in the work on 0.3.0: a sender reported 11 lost of 16 sent on a plane where 21 had arrived.
- **Cause.** A stripe takes one plane on UDP, but the counter used the stripe's mask of eligible planes.
- **Fix.** The driver counts on the plane that it chose.
- **Test.** `ImpairmentTest.PlaneEvidenceCountsAPacketOnThePlaneThatCarriedIt`.
