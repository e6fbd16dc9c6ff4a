# UDP: the limit for unresolved neighbors needs the address on the egress interface

- **Found by** an independent test of that limit (`udp-neighbor-limit-misses-loopback-address`).
- **How it showed.** With a /32 on `lo`, 128 dead hosts and a `wmem_max` of 212,992, a live write stalled for 2.6 to 2.7 s in 3 of 3 runs, as before the limit.
- **Cause.** `should_drop_datagram` looks up the neighbor on the interface that owns the local address.
- **No fix was tried.** One would take the interface from the route.
- **Test.** `KnownIssueUnresolvedNeighborTest.LimitAppliesToAnAddressOfAnotherInterface`.

## Resolution

See [udp-unresolved-neighbors.md](udp-unresolved-neighbors.md#resolution).
