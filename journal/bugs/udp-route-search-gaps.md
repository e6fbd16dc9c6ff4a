# Writes timed out although one route worked in each direction

- **Found by** an independent test of the clients (`udp-route-search-gaps`), in two cases.
- **Unequal timeouts (fixed).** A stage of a route search waited for 1/64 of the local timeout. With 600 s at the receiver, that exceeded the sender's whole timeout. The wait is now at most 80 ms, which changes nothing at the default.
  Test: `RouteSearchTest.SlowReceiverWithLongTimeoutRepliesInTime`.
- **An MTU black hole while no plane works in both directions (open).** The plane on which a probe's reply arrives identifies the tested plane, so no round ends. A fix needs a new field in the reply, and was not tried.
  Expected failure: `KnownIssueRouteSearchTest`.

## Resolution

An MTU probe now names its plane in a reserved byte, and its reply takes any working route. `RouteSearchTest.SlowCrossesMtuBlackHoleOnOneWayPlanes` completes in 1.5 s.
