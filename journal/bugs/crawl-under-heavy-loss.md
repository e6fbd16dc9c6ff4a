# A write crawls under 95% loss (partly fixed)

- **Found by** an independent test of the transport: `transport/known-A8-slow-progress`. It was in a comment of the fuzzer too.
- **Symptom.** With 95% loss in both directions on all of a NIC's links, 64 MB took 152 to 266 ms in eight seeds, and 8 MB 24 to 109 ms. The surviving packets could carry them in 13 and 1.6 ms. Some writes timed out.
- **Cause.** One probe in 400 is answered. Until its first stall ended, a connection backed off as from a dead peer, to one round of probes in 780 us. A trace had 70 ms without a reply, although 30 probes arrived.
- **Fix.** After 8 unanswered probes the peer sends its reply on all idle ports, and a reply that took so many suspends the backoff. 64 MB take 119 to 152 ms, and 8 MB 24 to 35.
- **Survey.** Of 138 random jobs with 70 to 97% loss at a NIC, 19 had timeouts and 4 have; the others take 0.68 of their time. 137 with a flapping NIC: 4 and 4, and 0.89. 125 with an outage: none, and 1.00. Single runs take up to 1.66 times as long; over 24 seeds the two worst scenarios take 0.34 and 0.98 of their time.
- **Cost.** Up to seven more replies to each of the first probes after an outage.
- **What failed.** Copies only after a first reply had shown the loss: up to 102 ms for 8 MB, since the longest wait is for that reply. Without the limit of 16 silent connections, `ProbesOfManySilentPeersStayWithinPacketLimit` failed. Without the backoff of early retransmissions, an earlier build took 190 to 520 ms for 64 MB.
- **Wrong guess.** I thought that the connection must send data through the silence.
- **Open.** Only one ACK in 20 arrives, so each packet is sent 80 to 90 times instead of 20, and every window still ends in silence.
- **Tests.** `RegressionTest.HeavyLossCausesNoLongSilence`. Expected failure: `KnownIssueHeavyLossTest`.
