# An idle receiver's announcements have no rate limit

Open.

- **How it showed.** `spray fuzz --first-seed 1000000100187 --seeds 1` did not end in minutes. Its run sends 14.4 million control packets in 21 s, above the fuzzer's limit, so the time goes into minimizing. 0.3.0 sends 3,515.
- **Wrong guesses.** Pods, since the seed is in their range: the fabric has one. Then the loss tests of a flapping port; the profile showed `send_announcement`.
- **Cause.** `Receiver::queue_announcement` skips `next_announcement_time_` if no sender is active, since nothing would trigger a postponed announcement. A NIC with an open write gets every link signal, here two in each 2.2 us.
- **Fix, not built.** A deadline for the postponed announcement, with a backoff while the changes continue.
- **Test.** `KnownIssueAnnouncementTest`.
