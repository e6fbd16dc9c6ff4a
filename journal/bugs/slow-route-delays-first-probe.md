# A reply from one slow route delayed the first probe of a later step

- **Found by** a paired survey; see [several faults](multiple-faults-beside-a-healthy-path.md).
- **How it showed.** With three faults in one of two planes, a step took 12.2 ms instead of 0.65.
- **Cause.** The latest probe reply of the previous step had taken 24 ms on the delayed spine. That counted as a queue, so the next silence waited up to a quarter of the timeout for its first probe.
- **Fix.** If data has progressed since the reply, its queueing delay counts as at most the stall time. The probes then back off geometrically, which avoids [the flood](stale-probe-round-trip.md) that clearing the value caused. The step takes 0.62 ms.
- **Cost.** Of 600 random jobs with a slow NIC, one takes 1.38 times as long, and none newly fails.
- **Test.** `MultipleFaultTest.test_an_impaired_plane_stalls_no_later_step`.
