# Partly fixed: several dead NICs name every plane, or an incast's receiver

- **Found by** a survey with several faults of one kind.
- **Causes.** Once the other writes are done, the fabric carries only the dead NICs' retransmissions, so every plane has a long run of losses. Under an incast, a dead sender's losses passed for an overflow.
- **Fix.** A run whose routes all have a NIC that failed earlier waits until those NICs have taken their losses. With trimming, a queue that passes most headers does not explain a sender that loses all of them for three reaction times. A NIC's logged outage is not merged into its peer.
- **Result.** 200 new runs with 2 to 5 dead NICs or paused hosts: runs with a wrong suspect 31 to 6, missed faults 144 to 45.
- **Failed.** One priority for all waiting runs lost their order, and named links beside a slow NIC. The rule for senders added a wrong suspect without trimming.
- **Open.** With writes of a few packets, planes or links can still be named, and in 2 of 600 runs more of them than before.
- **Tests.** `FaultScopeTest`, and `KnownIssueSuspectsTest.test_four_dead_nics_under_small_writes_name_no_plane`.
