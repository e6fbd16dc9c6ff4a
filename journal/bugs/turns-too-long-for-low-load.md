# A lightly loaded receiver fell below 85% late in an uneven all-to-all

- **Found by** an independent test.
- **How it showed.** With sizes of 1 to 8 MiB beside a dead leaf or NIC link, some receiver had a 20 us window below 85% long after the failure. A healthy fabric had about half as many such windows.
- **Cause.** Each failed window had at most five senders, with three or four turns each, so one turn fewer was a miss. No window of 40 us failed.
- **Fix.** Below half of the line rate a turn shortens with the receiver's load, which the sender estimates as the receiver's sender count times the connection's share.
- **Result.** Misses in 60 new seeds: 33 to 1 beside a dead leaf, and 6 to 0 beside a dead link. The last one is a stale grant after several senders end together.
- **Cost.** 14% more control packets in these jobs, whose slowdown goes from 1.0109 to 1.0114. 100 random jobs at 1:1 take 1.0004 times as long, at worst 1.016.
- **What failed.** Higher weights for lightly loaded receivers gave more misses, and concave weights a pace of 0.40.
- **Test.** The two `SlowFailoverTest.test_uneven_all_to_all_*_with_few_last_senders`.
