# MTU probes went to dead planes, and a write timed out

- **Found by** an independent test of the fix in [bug-udp-slow-bottleneck-incast.md](udp-slow-bottleneck-incast.md), which caused it.
- **How it showed.** With an MTU black hole on all planes, and seven of eight dead towards the sender, 9 of 180 writes timed out.
- **Cause.** Each round tested one plane that had lost data. A round on a dead plane was wasted, and still doubled the interval.
- **Fix.** The third and each later send of an unanswered round adds one unpadded probe on every untested plane. The round moves to the plane of the first reply, which does not count as a failed round.

| Unpadded probes from | Failed writes of 180 | Median time | Median if the planes are dead towards the receiver | 160 senders at 10 Mbit/s, 12 runs |
| --- | --- | --- | --- | --- |
| Never (before) | 12 | 1.11 s | 1.75 s | 7 to 13 s, with 4 failed writes in one run |
| The third send (chosen) | 0 | 0.56 s | 1.19 s | 8 to 10 s |
| The second send | 0 | 0.44 s | 0.95 s | 7 to 12 s, with a median one second longer |
| Full rounds on all planes, as originally | 0 | 0.52 s | 0.81 s | Not run |

- **Cost.** Up to seven small probes for each unanswered round, with eight planes.
- **Test.** `PathMtuDiscoveryTest.UnansweredRoundMovesToPlaneThatReplies`.
