# A one-way outage of a NIC link names only its peer's link

- **Found by** an independent test of the suspects.
- **Symptom.** NIC 0's link in one plane silently stops transmitting, while NIC 0 sends to NIC 2 and receives an incast. The only suspect is NIC 2's healthy link, with one candidate. 0.2.0 named the dead link here.
- **Cause.** All losses are between the two NICs, so either link explains them, but only one was listed. `add_other_ends` covered this ambiguity only for a whole NIC or host.
- **Fix.** It covers NIC links too: the peer's link in the same plane is a candidate, unless the peer mostly had other connections in each direction that has losses.
- **Wrong guess.** That the test for one connection could stay as it was. With it, 1 of 6 seeds still failed: NIC 2 is a sender of the incast there, and lost ACKs made 5 of the 21 declared losses those of the reverse connection. `find_other_end` now counts both directions of a pair. 0 of 6 seeds fail.
- **Cost.** `survey_suspects.py --first-seed 9710001 --seeds 200`, with [the fix for queues](suspects-two-plane-ring.md), has the same wrong and missed components as before. Fewer found faults are named alone: 81.5, 78.5 and 72.9% in place of 82.7, 80.6 and 73.5%.
- **Not changed.** If the same link drops or corrupts 10% in that direction, 1 of 2 seeds names nothing, before and after.
- **Test.** `DiagnosisTest.test_one_way_outage_of_a_nic_link_does_not_name_only_its_peer`.
