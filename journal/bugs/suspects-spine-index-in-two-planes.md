# Dead spines with one index in two planes are missed

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** Spine 7 silently down in planes 1 and 5 gives an empty suspects.csv in an incast: 8 of 8 seeds (0.2.0: 4). Spines with different indexes are named.
- **Cause.** All 142 losses go to one link across all planes, which is no hardware. `split_into_parts` does not split it, and `is_faulty` drops it.
- **First fix.** `split_into_parts` needs sampled stripes that the rest of the source delivered, and an incast has few. A source that is no hardware now uses its nominal traffic too. A part also gets the components that are on all its routes and no wider as candidates. 2 of 8 seeds still failed.
- **Second fix.** A debug print showed the main cause. The parts were selected from the first lost packet of each connection, which was nearly always in the lower plane, so there was one part.
  They now cover each plane of each connection. 0 of 8 seeds fail, and 150 seeds of `survey_suspects.py` give the same figures as without it.
- **Tests.** `DiagnosisTest.test_dead_spines_of_one_index_in_two_planes_are_named` and `DiagnosisTest.test_dead_spines_of_one_index_in_several_planes_are_named`.
- **All eight planes** lose whole stripes, and are named from [the delivery log](../suspects-delivery-log.md).
