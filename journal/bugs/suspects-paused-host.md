# A paused host read as lossy links, and then as nothing

- **Found by** an independent test of the results: `results/suspects-paused-host-blames-links`. 0.2.0 named the host's eight links of plane 0. The model with epochs named nothing, with 9,392 lost packets.
- **Cause.** The host's NICs had ECN marks from the backlog after the pause, so their losses needed an outage. Outages were counted on the host's own links, and a paused host sends nothing.
- **Fix.** With trimming, losses to a NIC or a host at which nothing arrives are an outage too. Its NICs are then [merged](suspects-parts-of-one-fault.md).
- **What failed.** Without trimming the same rule named the receivers of two brief overflows as `down`, so it is not used there.
- **Test.** `SuspectsTest.test_paused_host_is_named_and_its_links_are_not`.
