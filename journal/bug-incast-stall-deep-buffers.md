# Open: a healthy incast behind deep buffers stalls a connection

Found by an independent test of the transport, in a survey of incasts.

With 25 Gbit/s links, 8 MiB buffers and a 1 KiB MTU, one connection of a 512-to-1 incast places nothing for 1,277 us, against a limit of 1 ms. The p99 is 1.7 times the fair share.
In the second step, a trace shows that connection's packets waiting 1.5 ms in the receiver's leaf downlink. It starts at a low grant, so probably the others fill that queue at the high grants that they kept from the end of the first step.
I first suspected the sum of the delays for marks; a bound on it changed nothing. An expiry of idle grants has not been tried.

Expected failure: `SlowKnownIssueIncastTest.test_deep_buffers_on_slow_links_stall_no_connection` in `cli/incast_miss_test.py`.
