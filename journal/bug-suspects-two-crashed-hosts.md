# Two crashed hosts of one leaf are missed

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** Two hosts of 8 that share a leaf and crash for 1 ms give an empty suspects.csv: 8 of 8 seeds (0.2.0: 5). With 16 or 32 hosts both are named.
- **Cause.** The lost stripes go to the leaf index across all planes, which is no hardware, so `is_faulty` drops them. `select_parts` never splits a source into hosts or NICs.
- **Open.** No fix has been tried.
- **Test.** `KnownIssueDiagnosisTest.test_two_crashed_hosts_of_one_leaf_are_named`.
