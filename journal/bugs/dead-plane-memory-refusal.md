# The memory estimate of a dead plane was up to 7.7 times the peak

Found by an independent test of 0.4.0.

## Symptom

`spray run` refused a job that needed a third of the available memory.

## Cause

An outage counted as a loss on each of a route's four links, although a packet is lost once. Any fault also added deep queues for every packet, which only NICs with hundreds of peers have:
a dead spine added 50 MiB with 255 peers, 9 with 31 and 1 with 7.

## Fix

An outage counts once, and the queues are bounded by the connections. The case's estimate fell from 3,277 to 1,331 MiB for a peak of 419, so it was still refused in three times its peak.

The rest is the assumption that all NICs run at line rate at once. Spreading the packets over the `jitter` gave 552 MiB, but took the drawn scenarios whose estimate is 0.9 to 1.5 times the peak
from 41 to 33 of 82, by underestimates. It was dropped. `bench/speed/memory_survey.py` draws those scenarios; before both fixes, 17 of its first 44 were in that range, from 0.02 to 4.5.

[The later model](../memory-estimate.md) has the jitter together with the terms that were missing. It gives 572 MiB for a peak of 439, and the case runs.

## Test

`SlowMemoryEstimateTest.test_dead_plane_beside_few_peers`, `test_short_writes_with_jitter_beside_a_dead_plane` and `test_parity_of_real_payloads_with_the_largest_mtu`. What remains is `SlowKnownIssueMemoryEstimateTest`.
