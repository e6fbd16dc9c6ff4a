# Dead leaves with one index in four planes are missed

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** Leaf 1 silently down in four planes for 200 us, under a permutation, gives an empty suspects.csv or names healthy planes: 8 of 8 seeds, as in 0.2.0. With two planes, or under an all-to-all, the leaves are named.
- **Cause.** Losses in four planes count as lost stripes, which `is_faulty` rejects for a component of one plane. The 20 or so single losses that remain in each plane are attributed to the planes.
- **Test.** `DiagnosisTest.test_dead_leaves_of_one_index_in_several_planes_are_named`.
- **Fix.** A change to `split_into_parts` left 5 of 8 seeds failing. Outages that span planes now come from [the delivery log](../suspects-delivery-log.md), plane by plane, and explain the lost stripes. Port signals of one leaf index are split by plane.
