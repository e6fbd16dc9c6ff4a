# A NIC that corrupts in one direction names only its healthy peer

- **Found by** an independent test of the suspects.
- **Symptom.** Under an all-reduce, NIC 0 corrupts 30% of what it sends. NIC 1 was the only suspect in 3 of 10 seeds. At 50% of what it receives, the peer was a second suspect with one candidate.
- **Cause.** One connection's corrupt packets fit both of its ends, and `add_other_ends` handled only losses.
- **Fix.** It handles corruption too, even if the other end is a suspect already. 0 of 10 seeds fail, in either direction.
- **Wrong guess.** That accepting `kCorrupt` was enough: 3 of 10 seeds still failed. The `observer` of a corrupt packet is its receiver, so `find_other_end` examined the reverse direction.
- **Cost.** The peer is a candidate where the faulty NIC was named alone. If both ends were suspects, there are two groups with the same two candidates (5 of those 20 runs). The survey is in [the entry on the dead spine](suspects-dead-spine-names-plane.md).
- **Test.** `DiagnosisTest.test_nic_that_corrupts_in_one_direction_does_not_name_only_its_peer`.
