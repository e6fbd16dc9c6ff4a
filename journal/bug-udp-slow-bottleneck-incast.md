# A UDP incast through a slow port times out (open)

- **Found by** an independent test of the clients (`udp-slow-bottleneck-incast-collapse`). 0.2.0 has it too.
- **How it shows.** 64 senders write 16 KiB each through 10 Mbit/s with a queue of 256 KiB. 39 writes fail, and over 40 senders warn of an MTU black hole that does not exist. No write failed at 50 Mbit/s or more.
- **Probable cause.** No window limits control packets, so they fill the queue: 128 senders sent 196,351 of them beside 966 data packets and 10,003 retransmissions. A full queue still passes small packets, which resembles a black hole.
- **No fix was tried.**
- **Test.** `network.SlowKnownIssueUdpBottleneckTest`, an expected failure.
