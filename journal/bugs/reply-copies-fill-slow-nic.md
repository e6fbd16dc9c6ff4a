# Copies of probe replies timed out the writes of a slow NIC

- **Found by** an independent test of the transport. [The copies](crawl-under-heavy-loss.md) caused it; 0.2.0 has none.
- **How it showed.** An all-to-all of 16 KiB with one NIC at 100 Mbit/s failed 6 to 10 writes with a timeout of 3 ms, and at 5 Mbit/s 6 to 11 with the default.
- **Cause.** Eight probes that were only queued counted as lost. The guard on the latest reply's round trip is true before any reply, and the peers' ports are idle, so the copies filled the slow NIC's links.
- **Fix.** A probe that waits for over a round trip at its own ports asks for no copies. No write fails in 6 seeds of each of five variants, one of them slow only inbound.
- **Cost.** Of 489 random jobs with a degraded, flapping, delayed or lossy NIC and timeouts of 3 to 100 ms, 99 have a failed write instead of 101. Ten are over 10% faster, and one takes 1.19 times as long.
- **What failed.** Using the NIC's latest reply from any peer left 11 failures at 2 ms, where none arrives in time. Copies only after a reply has shown loss also pass, but were rejected earlier for heavy loss.
- **Test.** `DegradedReceiverTest.test_reply_copies_do_not_fill_the_slow_links`.
