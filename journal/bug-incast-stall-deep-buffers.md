# Open: a healthy incast behind deep buffers stalls a connection

Found by an independent test of the transport, in a survey of incasts.

With 25 Gbit/s links, 8 MiB buffers and a 1 KiB MTU, one connection of a 512-to-1 incast places nothing for 1,277 us, against a limit of 1 ms. The p99 is 1.7 times the fair share.
The cause is not established; a full buffer holds 2.7 ms at that rate. No fix has been tried.

Expected failure: `SlowKnownIssueIncastTest.test_deep_buffers_on_slow_links_stall_no_connection` in `cli/incast_miss_test.py`.
