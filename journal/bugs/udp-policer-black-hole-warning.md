# A policer causes a false warning of an MTU black hole

- **Found by** an independent test of the clients (`udp-policer-mtu-probe-collapse`). 0.2.0 has it too.
- **How it shows.** Behind a policer of 12 MB/s, 46 of 48 senders warn, and send fragments until a retest returns. No write fails.
- **Cause.** An empty token bucket passes small datagrams and drops large ones. The nine rounds follow each other within nine round trips, in which the bucket does not refill.
- **No fix was tried.** Pauses between the rounds would delay the crossing of every real black hole, and other senders can keep the bucket empty.
- **Test.** `KnownIssuePathMtuDiscoveryTest.PolicerCausesNoBlackHoleWarning`, an expected failure.

## Resolution

Fragments still start after the nine rounds, so a real black hole is crossed as fast as before. Only the warning waits for three retests.

A later retest alone would not do, since other senders can keep the bucket empty for ever: `SaturatedPolicerCausesNoBlackHoleWarning`. So each retest sends the full probe, and right behind it as many bytes in parts.
A limit on bytes that passes all the parts had space for the probe; only a limit on the size separates them. The expected failure is an ordinary test, which now also answers the retests.
