# On UDP, a connection stayed on one bad route until it timed out

- **Found by** an independent test of UDP: `udp/verified-route-pins-black-hole`.
- **Cause.** After a silence, data takes the route of the first probe reply until it makes progress. A route that passes queries and loses full packets never became silent again.
- **Fix.** The loss of a stripe that was sent on that route releases it. The loss of any stripe would not do: those from before the silence are reported first.
- **Test.** `HostNetworkTest.LeavesAVerifiedRouteThatLosesData`.
