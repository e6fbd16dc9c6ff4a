# An incast of tiny writes beside a dead link of its receiver

Found by an independent test of the transport, in a survey of incasts.

512 writes of 27 to 894 bytes at 400 Gbit/s have a p99 of 48.3 us, 5.7 times the fair share, if one link into the receiver dies silently at 1 us.
The likely cause is that a lone lost packet has no later one to reveal it, and waits for a loss timer of several round trips, while the fair share is about one.

Of 40 random incasts of 16 B to 8 KiB with that fault, 28 are `broken`: all 25 with 8 MiB buffers, at up to 6.1 times the fair share, and 3 of 15 with 128 KiB, at up to 3.3.
That fits the timers: behind a deep buffer the first query waits for 3 R, and the reply and the retransmission take one R each.

[A deferred parity row](../open-promises.md) fixed it. Test: `TinyWriteTest.test_tiny_writes_beside_a_dead_link_of_the_receiver`.
