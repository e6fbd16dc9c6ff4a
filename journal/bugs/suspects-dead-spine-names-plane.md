# A dead spine under an all-to-all names its healthy plane or leaves

- **Found by** an independent test of the suspects.
- **Symptom.** With one of four spines down, its plane, leaves or NIC links were `slow` or `delayed` in 10 of 10 seeds. 0.2.0 named only the spine.
- **Cause.** The plane carries nearly its nominal traffic on three quarters of its spines, so packets queue. A queue was excused only above 1.1 times the nominal traffic, which assumes that every spine works.
- **Fix.** `is_failover_queue` applies the same 1.1 to the nominal traffic of the spines that remain on the late packets' routes, given the other suspects' outages. 0 of 10 seeds fail.
- **Wrong guess.** That planes and leaves were enough: 4 of 10 seeds then still named NIC links.
- **Cost.** A delay in that plane is missed unless senders avoid the component. Beside the dead spine, on 3 seeds each: a plane or leaf delayed by 6 us is still found; a NIC link delayed by 6 us is found once (before: twice), and by 3 us never (before: once). Before, all 9 runs with a delayed leaf or link named healthy components, and now none does. With this fix and the one for corruption, `survey_suspects.py --first-seed 9830001 --seeds 200` has the same wrong and missed components as before.
- **Test.** `DiagnosisTest.test_dead_spine_of_four_does_not_name_its_plane`.
