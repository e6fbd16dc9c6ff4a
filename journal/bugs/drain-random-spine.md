# An announced drain of all of a leaf's uplinks in a plane lost data

- **Found by** an independent test.
- **How it showed.** A drain of one transceiver with 1 s of notice lost 66 to 80 packets of an uneven all-to-all.
- **Cause.** If no ready port had a usable spine, the stripe took a random one. That keeps a connection alive whose routes are all retired, but the other planes were only busy.
- **Fix.** The ports idle if another plane has a route that is not retired.
- **Test.** `KnownFaultTest.test_drain_of_all_uplinks_in_a_plane`.
