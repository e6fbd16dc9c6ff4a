# Open: collapse at a receiver whose links are all slow

Found by independent tests of incasts. No fix was attempted, and the mechanisms were not traced.

- One write of 12 MB into a single port that is degraded to 1 Gbit/s takes 1.1 s, 11 times its wire time.
- With trimming, a ring of 300 kB into a NIC that receives at 20 Mbit/s times out in 8 of 8 seeds if the timeout is 10 ms. 0.2.0 does too. See `KnownIssueProbeQueueTest`.
- If the receiver of a 512-to-1 incast of 4 KiB transmits at 100 Mbit/s, the p99 is 72 to 81 ms. Its 512 ACKs need 328 us.
- The fair-share time of that incast stays at 31 us, because it counts only the receiver's inbound ports. The `broken` is deserved here, but no transport could meet that limit. [That is fixed](bug-incast-verdict-slow-acks.md).

Expected failures: `SlowKnownIssueDegradedReceiverTest` in `cli/incast_miss_test.py`, for the first and the third.
