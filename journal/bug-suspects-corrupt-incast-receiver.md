# An incast's receiver that corrupts packets is not named (open)

- **Found by** an independent test of the suspects.
- **Symptom.** The receiver corrupts 10% of its packets, and suspects.csv is empty in 9 of 10 seeds (0.2.0: 10). On the default fabric with 64 senders it is empty in 4 of 10 (0.2.0: 0).
- **Cause.** The NIC is on every route, so it is no likelier than the whole fabric or its leaf across all planes. Those stand for congestion and are never named.
- **Tried.** Putting the hardware candidates of a source of corruption first. That cannot help where there is no source, and the default fabric still missed 2 of 6 seeds. Reverted.
- **Not tried.** Giving the remaining corrupt routes to their common hardware. Corruption in every plane would then name the healthy receiver alone, as loss does.
- **Test.** `KnownIssueSuspectsTest.test_corrupting_receiver_of_an_incast_is_named`, an expected failure.
