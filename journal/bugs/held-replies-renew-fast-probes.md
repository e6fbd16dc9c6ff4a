# Held replies suspended the probe backoff for a whole stall

- **Found by** an independent run of `spray fuzz`, seed 44001820. [An earlier fix](up-time-below-round-trip.md) caused it.
- **How it showed.** Through a leaf that passed probes but hardly any data, 423 packets caused 855,890 retransmissions before their writes failed.
- **Cause.** Each reply that took 8 probes allowed 255 more without backoff, a quarter of them data. Those caused the next reply.
- **Fix.** At most 64 replies do so without progress: 260,322 retransmissions, and the same 31 failed writes.
- **Cost.** None was measured: 800 random jobs with a flapping or lossy NIC have the same times and failures.
- **Test.** `RegressionTest.SlowStallWithHeldRepliesStaysWithinPacketLimit`.

An independent test then found a cost: through a NIC that is up for 1 to 4 us in 0.5 to 2 ms, 34 of 90 jobs had timeouts instead of 21.
Scaling the limit with the timeout failed, since the fuzzer's case has a timeout of 209 ms and as many replies a second. The limit is now 128, which is tuned on these two cases:
22 of the 90 jobs fail, and the stall has 439,286 retransmissions. 256 exceeds the fuzzer's packet limit. Test: `RegressionTest.BriefUpTimesKeepTheProbesFast`.
