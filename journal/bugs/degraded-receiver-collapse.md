# Collapse at a receiver whose links are all slow

Found by independent tests of incasts.

- One write of 12 MB into a single port that is degraded to 1 Gbit/s takes 1.1 s, 11 times its wire time.
- With trimming, a ring of 300 kB into a NIC that receives at 20 Mbit/s times out in 8 of 8 seeds if the timeout is 10 ms. 0.2.0 does too.
- If the receiver of a 512-to-1 incast of 4 KiB transmits at 100 Mbit/s, the p99 is 72 to 81 ms. Its 512 ACKs need 328 us.
- The fair-share time of that incast stays at 31 us, because it counts only the receiver's inbound ports. The `broken` is deserved here, but no transport could meet that limit. [That is fixed](incast-verdict-slow-acks.md).

## Fix

- **The long write.** Every ACK came after its stripe's record was gone, and most reported duplicates, which did not raise the timers. Now any late ACK does, if the NIC has had no sample for a loss timeout: 131 ms, 1.35 times the wire time.
- **The slow ACKs.** Replies to probes kept the port's backlog above the bound for ACKs. With [one packet of each kind for each peer](requests-starve-slow-link.md) the incast takes 0.9 ms instead of 60.
- **What failed.** Doubling the timers, instead of raising them by a quarter, made 12 of 600 jobs with mixed faults over 1.3 times slower, against 2.
- **Tests.** `SlowDegradedReceiverTest` in `scenarios/runs/incast_test.py`.
