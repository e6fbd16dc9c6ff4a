# An idle receiver's announcements had no rate limit

- **How it showed.** `spray fuzz --first-seed 1000000100187 --seeds 1` did not end in minutes. Its run sent 14.4 million control packets in 21 s, above the fuzzer's limit, so the time went into minimizing. 0.3.0 sends 3,515.
- **Wrong guesses.** Pods, since the seed is in their range: the fabric has one. Then the loss tests of a flapping port; the profile showed `send_announcement`.
- **Cause.** `Receiver::queue_announcement` skipped `next_announcement_time_` if no sender was active, since nothing would trigger a postponed announcement. A NIC with an open write gets every link signal, here two in each 2.2 us.
- **Fix.** The postponed announcement has a deadline, which shares the arbiters' timer. The interval doubles from 4 R to 256 R while the changes continue.
- **Test.** `RegressionTest.FastFlapAtMostDoublesTheControlPackets`.
