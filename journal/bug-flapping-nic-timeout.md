# Open: a NIC that is up for 10 us in each 100 us can time out

A lead of an independent test of the timeout fixes, which I confirmed.

An all-to-all on 25 Gbit/s links with 16 KiB buffers, entropy labels and typical hardware ends with failed writes, although no outage is longer than 90 us and the timeout is 100 ms.
Of seeds 196 to 207, 2 fail in 0.2.0, 1 before [the fixes of the long queues](bug-healthy-incast-long-queue.md), and 3 after them. The cause is not established, and no fix has been tried.

Expected failure: `SlowKnownIssueFlappingNicTest` in `cli/flapping_nic_test.py`.
