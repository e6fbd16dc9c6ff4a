# UDP: dead hosts that were heard within a second fill the send buffers

- **Found by** an independent test of the limit for unresolved neighbors (`udp-recent-peers-fill-send-buffers`). 0.2.0 has it too.
- **How it showed.** A carrier flap flushed the ARP cache, and 380 of 384 hosts stayed down. Writes to them 300 ms later stalled live writes for 2.7 to 3.5 s in 6 of 7 runs, with a `wmem_max` of 212,992.
- **Cause.** `is_peer_silent` exempts a peer from the limit for 1 s after its last packet, which saves system calls on healthy connections.
- **No fix was tried.** A shorter `kMinPeerSilenceTime` would narrow the gap, but not close it.
- **Test.** `KnownIssueUnresolvedNeighborTest.RecentPeersFillOnlyHalfOfTheSendBuffer`.

## Resolution

See [udp-unresolved-neighbors.md](udp-unresolved-neighbors.md#resolution).
