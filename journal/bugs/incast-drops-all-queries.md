# A slow UDP receiver timed out its senders

- **Found by** an independent test of UDP: `udp/incast-drops-all-queries`.
- **Cause.** While senders were paused, the receiver dropped every query and probe that had waited 20 ms, so a sender with one lost packet heard nothing.
- **Fix.** It came with the work on 0.3.0 (journal/udp-incast.md): a dropped request gets a keepalive, which restarts the sender's timeouts.
- **Tests.** `WaitingSenderTest.TimesOutOnlyAfterTheKeepalivesEnd`, `GetsEightKeepalivesInATimeout`.
