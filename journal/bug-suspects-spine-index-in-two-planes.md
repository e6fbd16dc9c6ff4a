# Dead spines with one index in two planes are missed

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** Spine 7 silently down in planes 1 and 5 gives an empty suspects.csv in an incast: 8 of 8 seeds (0.2.0: 4). Spines with different indexes are named.
- **Cause.** All 142 losses go to one link across all planes, which is no hardware. `split_into_parts` does not split it, and `is_faulty` drops it.
- **Partial fix.** `split_into_parts` needs sampled stripes that the rest of the source delivered, and an incast has few. A source that is no hardware now uses its nominal traffic too. A part also gets the components that are on all its routes and no wider as candidates. 2 of 8 seeds still fail.
- **Open.** So does one spine index in all eight planes, whose losses count as [lost stripes](bug-suspects-leaves-of-four-planes.md). The test has both cases.
- **Test.** `KnownIssueDiagnosisTest.test_dead_spines_of_one_index_in_several_planes_are_named`.
