# An announced drain of all of a leaf's uplinks in a plane lost data

- **Found by** an independent test.
- **How it showed.** A drain of one transceiver with 1 s of notice lost 66 to 80 packets of an uneven all-to-all.
- **Cause.** If no ready port had a usable spine, the stripe took a random one. That keeps a connection alive whose routes are all retired, but the other planes were only busy.
- **Fix.** The ports idle if a busy port of another plane has a route that is not retired.
- **What failed.** Idling for any other plane, which an independent test found as a write that never ended. A retransmission avoids the plane that lost it, and behind paced uplinks both ports were ready again at each of its turns.
- **Test.** `KnownFaultTest.test_drain_of_all_uplinks_in_a_plane`, and `RetiredPlaneTest`.
