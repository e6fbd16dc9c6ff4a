# Open: an incast of tiny writes beside a dead link of its receiver

Found by an independent test of the transport, in a survey of incasts.

512 writes of 27 to 894 bytes at 400 Gbit/s have a p99 of 48.3 us, 5.7 times the fair share, if one link into the receiver dies silently at 1 us.
The likely cause is that a lone lost packet has no later one to reveal it, and waits for a loss timer of several round trips, while the fair share is about one. No fix has been tried.

Expected failure: `SlowKnownIssueIncastTest.test_tiny_writes_beside_a_dead_link_of_the_receiver` in `cli/incast_miss_test.py`.
