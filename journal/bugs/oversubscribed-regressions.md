# Healthy oversubscribed fabrics were slower than in 0.2.0

Both were found by an independent test of the transport.

| Symptom | Cause | Fix | Now |
| --- | --- | --- | --- |
| A strided all-to-all with several members on a leaf dropped packets, and had slowdowns of 2.16, 1.37 and 3.10 | Its writes inside the leaf took idle ports outside the Latin square's order, and collided | They do so only while the NIC knows of a fault, which has broken the order anyway | 1.12, 1.14 and 1.35, with no drop; 0.2.0 has 1.09, 1.14 and 1.36 |
| Without trimming and with 16 links a leaf, steps grew from 400 us to 800 us | Two queue drops made a healthy link lossy. The penalty grew with each relapse, and moved load to the other links | Among fewer than 64 links, an early answer to the probe withdraws a doubtful loss | 370 to 445 us in 30 steps |

For the first, a full revert of [that change](../leaf-arbiter.md) failed the recovery test of `OversubscriptionTest`.

For the second I first suspected three changes to the uplink balancer and the arbiter. Undoing each changed little, and resetting the balancer between steps only halved the growth.
The cost is that a gray link among so few is not found while the queues are marked and the fabric does not trim.

Tests: `LoadSharingTest.LocalMembersOfAnAllToAllKeepItsOrder` and `LaterStepTest.QueueDropsDoNotMakeHealthyLinksLossy`.
