# On UDP, a delayed plane timed out writes where a dead one did no harm

- **Found by** a follow-up test of UDP: `follow-up/delayed-plane-takes-all-queries`.
- **Cause.** One loss made the working plane suspect, and queries avoid suspect planes. Probe replies that were three timeouts late kept the delayed plane healthy.
- **Fix.** A host adds one random plane to each repeated query, and in the last third of the timeout sends queries and probes on all. A probe reply later than a quarter of the timeout shows that the peer runs, but says nothing for its route.
- **What failed.** The queries alone fixed two planes, but not seven delayed ones: the retransmissions still took those. All planes from a quarter of the timeout on sent a paused receiver 81 control packets, above the 50 that `SendsFewControlPacketsToPausedReceiver` allows.
- **Cost.** One more datagram for each repeated query.
- **Test.** `HostNetworkTest.DelayedPlanesBesideALossyOneTimeOutNoWrite`.
