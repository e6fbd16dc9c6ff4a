# Open: three misses of the shared loss timers

Independent tests of the transport found them. `KnownIssueLossTimerTest` has an expected failure for the first and the last. [A later entry](../open-promises.md) has the fix of the second, and what was tried for the others.

| Symptom | Cause | Before ac318f0 |
| --- | --- | --- |
| A NIC at 48 Mbit/s has an outage of 627 us, and 4 to 10 writes fail under a timeout of 2 ms | `may_have_undeclared_latency` delays the first retransmissions | None fails; 101 in 0.2.0 |
| An incast into a NIC with 1.3 ms of delay, beside a ring, has about 30,000 spurious retransmissions | The ring's samples make `RttEstimator::revalidate_peak` reset the peak | 11,000 to 15,000 |
| P4 is `broken` if the receiver runs at 1 Gbit/s for the first 1 ms | Not traced | 0.2.0 has it too |

The first two rules stay, since their bugs were worse: 17 to 46% spurious retransmissions without any fault, and a failover of milliseconds after a repaired delay.
