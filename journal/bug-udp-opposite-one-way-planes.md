# UDP: writes timed out although each direction had a working plane

- **Found by** an independent test of the clients. 0.2.0 has it too.
- **How it showed.** Plane 0 drops from sender to receiver and plane 1 the reverse, or planes 0 to 3 and 4 to 7 of eight: 12 of 12 writes ended with `timeout`.
- **Cause.** Every answer returned on the plane of its request.
- **Fix.** A host answers each query twice, the second time on a random other plane, and adds a cumulative ACK on such a plane to each probe reply. A second probe reply would have made the sender trust the wrong plane. The script's writes of 1 MiB take 10 to 160 ms. The wire format is unchanged.
- **Cost.** One more datagram for each query and probe. Every stripe of such a connection waits for a query.
- **Open.** With one working plane of eight in each direction, 11 of 12 writes still time out at 2 s, since one request in 56 is answered. Answering on every plane would cost a host eight system calls for each probe of thousands of senders, and was not built.
- **Tests.** `ImpairmentTest.CompletesIfEachDirectionHasItsOwnPlanes`. Expected failure: `KnownIssueOneWayPlanesTest`.
