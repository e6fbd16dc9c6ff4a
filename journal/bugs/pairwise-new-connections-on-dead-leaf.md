# Each round of a pairwise exchange found a dead leaf again

- **Found by** an independent test.
- **How it showed.** In a job's first step, total goodput fell to 0.54 to 0.76 of seven ports, and 100,000 packets were lost.
- **Cause.** A receiver advertises its retired ports in ACKs, so each new connection lost a round trip of one plane, and the later rounds waited.
- **Fix.** The slot reply has them, in what was padding.
- **Result.** 0.94 of seven ports. In 20 new exchanges beside a dead leaf, lost packets go from 676,000 to 51,000, the time from 1.367 of the ideal to 1.240, and runs with a window below 85% from 18 to 13. Twelve healthy ones take 1.211, as before.
- **Limit.** Writes below half a buffer have no slots, and still learn by their ACKs.
- **Test.** `SlowPairwiseFailoverTest.test_new_connections_avoid_a_dead_leaf`.
