# P3 is missed after two consecutive failures (open)

- **Found by** an independent test of the transport: `broken` in 44 of 736 runs.
- **Symptom.** In a new survey of 400 jobs on 16 or 32 NICs, a failure ends 1 to 300 us before another begins. P3 is `broken` in 15: 13 on two planes, 2 on four and none on eight. No miss is in the first failure.
- **Cause.** Not found, but mostly not the first failure. On six new seeds each, those 15 scenarios miss in 63 of 90 runs, and in 48 with the second failure alone.

| Scenario | Seen |
| --- | --- |
| An incast beside a dead link of its receiver's leaf, on typical hardware | The mean goodput falls from 98% to about 92% of the ports, where the leaf keeps 94% of its links. Single windows are below 85% |
| An all-to-all beside a dead leaf, without trimming | The pace is 0.96 or more and the slowdown 1.02, but a receiver on another leaf has about 85% of its ports for half of the step |
| An all-to-all with entropy labels, whose leaf loses a link 300 us after an outage | A pace of 0.83. It misses in 4 of 6 seeds, and in none without the outage |

No fix was tried.

Expected failures: `SlowKnownIssueFailoverTest.test_incast_on_two_planes_beside_a_dead_fabric_link` and `test_dead_fabric_link_after_the_outage_of_a_leaf`.
