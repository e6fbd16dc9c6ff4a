# Two crashed hosts of one leaf are missed

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** Two hosts of 8 that share a leaf and crash for 1 ms give an empty suspects.csv: 8 of 8 seeds (0.2.0: 5). With 16 or 32 hosts both are named.
- **Cause.** The lost stripes go to the leaf index across all planes, which is no hardware, so `is_faulty` drops them. `select_parts` never splits a source into hosts or NICs.
- **Fix.** A source of lost stripes is split into NICs and hosts. 0 of 8 seeds fail now, and 150 seeds of `survey_suspects.py` give the same figures as before.
  The independent test's related cases (two paused hosts of 8 under writes of 16 kB, and an incast's receiver that is down for 1 ms) were not rerun.
- **Test.** `DiagnosisTest.test_two_crashed_hosts_of_one_leaf_are_named`.
