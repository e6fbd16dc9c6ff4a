# UDP: writes timed out although each direction had a working plane

- **Found by** an independent test of the clients. 0.2.0 has it too.
- **How it showed.** Plane 0 drops from sender to receiver and plane 1 the reverse, or planes 0 to 3 and 4 to 7 of eight: 12 of 12 writes ended with `timeout`.
- **Cause.** Every answer returned on the plane of its request.
- **Fix.** A host answers each query, and each probe of a silent connection, a second time on a random other plane. That probe reply names the plane of its probe. The script's writes of 1 MiB take 10 to 30 ms.
- **What failed.** The second answer to a probe was first a cumulative ACK. An independent test of the fix found that it ended the silence before the reply could verify a route: over one forward route of 32, half of the writes timed out. Now 5 of 96 do, and 11 of 96 without any second answer.
- **Cost.** One more datagram for each query and probe. Every stripe of such a connection waits for a query.
- **Left open, and [fixed later](udp-few-working-routes.md).** With one working plane of eight in each direction, 6 of 12 writes still time out at 2 s, since one request in 56 is answered. Answering on every plane would cost a host eight system calls for each probe of thousands of senders, and was not built.
- **Tests.** `ImpairmentTest.CompletesIfEachDirectionHasItsOwnPlanes` and `SecondProbeReplyNamesThePlaneOfItsProbe`.
