# Dead spines with one index in two planes are missed

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** Spine 7 silently down in planes 1 and 5 gives an empty suspects.csv in an incast: 8 of 8 seeds (0.2.0: 4). Spines with different indexes are named.
- **Cause.** All 142 losses go to one link across all planes, which is no hardware. `split_into_parts` does not split it, and `is_faulty` drops it.
- **Open.** No fix has been tried.
- **Test.** `KnownIssueDiagnosisTest.test_dead_spines_of_one_index_in_two_planes_are_named`.
