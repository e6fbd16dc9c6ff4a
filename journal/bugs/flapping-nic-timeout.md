# A NIC that is up for 10 us in each 100 us timed out

- **Found by** an independent test of the timeout fixes.
- **Symptom.** An all-to-all on 25 Gbit/s links with 16 KiB buffers, entropy labels and typical hardware had failed writes in 3 of seeds 196 to 207, although no outage is longer than 90 us and the timeout is 100 ms.
- **Cause.** The round trip takes most of the up time, so only 1 to 3% of the probes return, and a timeout had about 170. Two traced connections had no reply in a timeout. A third had 9 replies in 205 ms, and reached its progress timeout.
- **Fix.** Once a reply has taken 8 probes or more, the NIC's probe interval is at most 1/128 of the time that remains until either timeout, instead of 1/128 of the whole timeout. These probes take at most one header slot in 256. None of seeds 196 to 225 fails.
- **Cost.** A dead peer of such a NIC gets up to 739 probes instead of about 170. The first version did that for every dead peer, and failed three tests that bound the probes.
- **Open.** If a probe and its reply never both meet an up time, the peer is never heard: 5 of 40 random jobs, with up times of 3 and 5 us and a round trip of 9 us. A reply that the peer holds for a random time would pass in 1% of the cases at that duty cycle, which is too few to rely on. It was not built. A NIC that has had no reply yet still has only 170 probes for each peer.
- **Tests.** `SlowFlappingNicTest` runs one seed for each cause. As an expected failure it listed 12 seeds, and ended with the first. Expected failure: `KnownIssueFlappingNicTest`.
