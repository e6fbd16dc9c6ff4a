# Fixed: an incast's receiver that corrupts packets is not named

- **Found by** an independent test of the suspects.
- **Symptom.** The receiver corrupts 10% of its packets, and suspects.csv was empty in 9 of 10 seeds (0.2.0: 10).
- **Cause.** The NIC is on every route, so it is no likelier than the whole fabric or its leaf across all planes. Those stand for congestion and are never named.
- **Fix.** [`add_uniform_losses`](suspects-uniform-loss.md) gives the remaining corrupt routes to their narrowest common component. The leaves and the planes are candidates too, since they have no other traffic.
- **Failed.** Putting the hardware candidates of a source of corruption first cannot help where there is no source.
- **Test.** `BackgroundLossTest.test_corrupting_receiver_of_an_incast_is_named`.
