# Three delayed ports named their leaf

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** Three NIC links of a leaf's 32, each delayed by 6 us, named the healthy leaf alone: 8 of 8 seeds, and none in 0.2.0.
- **Cause.** `add_delayed_leaves` added the leaf at three delayed ports, without a look at its other ports.
- **Fix.** The leaf is neither added nor a candidate if under a quarter of its other ports' sampled packets, at least 8, were skewed at the onsets of the delayed ports. 0 of 8 seeds fail now, and 150 seeds of `survey_suspects.py` give the same figures as before.
- **Test.** `DiagnosisTest.test_three_delayed_ports_do_not_name_their_leaf`.
