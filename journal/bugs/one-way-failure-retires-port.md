# A link that failed in one direction was retired in both

- **Found by** an independent test of the transport.
- **Symptom.** One of a NIC's four links fails towards the leaf, with a link signal. An incast into that NIC then gets 75% of what survives, and P3 is `broken` until the step ends. With two planes it gets half. The same holds for what a NIC sends if the other direction fails, and for a silent failure under an all-to-all.
- **Cause.** A port had one state. Neither the link signal nor a probe, whose reply returns on its own plane, shows the direction.
- **Fix.** Probes whose reply takes another plane test each direction of a port that is down. A port that only receives is not advertised, and its ACKs take other ports. One that only transmits carries data that has slack.
- **Result.** Of 24 one-way failures under a ring, an all-to-all and an incast on 2 and 4 planes, 10 were `broken` and none is; the longest recovery takes 51 us. In 600 random runs with a failed or flapping NIC link, recoveries above 200 us fall from 65 to 18, and pace scores below 0.85 from 54 to 28. Those counts include dips that the healthy fabric has too. 30 runs are over 2% faster, by up to 48%, and 4 slower, by up to 7%.
- **Cost.** One probe in a round trip on a link that is signalled down. The simulated link still carries its working direction; hardware that stops both would answer no such probe, and keep the port retired.
- **What failed.** The first version sent two more probes in every round, one of them on a healthy plane. That changed every run with a dead port, and two marginal seeds of `SlowFailoverTest` missed. The receive direction is now probed only with evidence that it works, and the transmit direction by a probe of the existing pair. That evidence was at first missing from the fast path for data, which `DeterminismTest` showed.
- **Not chosen.** The verdict could count a signalled link as down in both directions. That would have gained no throughput, and left the silent failure.
- **Open.** The ACKs that return to a port that cannot receive are lost. With two planes and entropy labels, one of the 600 runs stayed below 85% for 652 us beside such a silent failure. A fabric link is still retired in both directions, which costs over 15% only if a leaf has fewer than seven.
- **Regression,** found by an independent test of the change. In an all-to-all, even a connection's last stripe has slack, but no later ACK covers it. Steps of 16 KiB beside a transmit-only port took 39 to 48 us instead of 25. The last stripe now avoids that port, and they take 25 or 26.
- **Tests.** Both of `OneWayFailureTest`, and `LaterStepTest.TransmitOnlyPortCostsShortStepsNoMoreThanADeadOne`. Expected failure: `SlowKnownIssueFailoverTest.test_silent_one_way_failure_with_entropy_labels`.
