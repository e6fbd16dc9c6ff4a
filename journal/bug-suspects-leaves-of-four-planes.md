# Dead leaves with one index in four planes are missed

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** Leaf 1 silently down in four planes for 200 us, under a permutation, gives an empty suspects.csv or names healthy planes: 8 of 8 seeds, as in 0.2.0. With two planes, or under an all-to-all, the leaves are named.
- **Cause.** Losses in four planes count as lost stripes, which `is_faulty` rejects for a component of one plane. The 20 or so single losses that remain in each plane are attributed to the planes.
- **Open.** After [the change to `split_into_parts`](bug-suspects-spine-index-in-two-planes.md), 5 of 8 seeds still fail. None names a plane, but one names two healthy NICs as candidates. With all eight planes the file is empty; the test has both cases. Lost stripes would have to be attributed to single planes, which was not tried.
- **Test.** `KnownIssueDiagnosisTest.test_dead_leaves_of_one_index_in_several_planes_are_named`.
