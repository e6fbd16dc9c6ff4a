# Open: a short incast uses a silently dead link for many steps

- **Found by** an independent test of the simulated transport: `core-dead-link-retired-late`.
- **How it showed.** 120 senders write 8 times 2 KiB, and one link of the receiver is silently down. Steps 0 to 15 take 83 to 98 us, and those from 17 on about 31 us. In 0.2.0, five steps are slow on that seed, and with a signaled failure two are.
- **Cause.** Not established. A trace shows one packet retransmitted on the dead plane three times in a row. The loss timers may attribute those losses to congestion while the receiver is overloaded.
- **No fix was tried.** It would change a heuristic, and no time was left to look for regressions.
- **Test.** `KnownIssueStepTimeTest.test_short_incast_avoids_a_silently_dead_link_in_later_steps`, expected to fail.
