# An idle NIC repeated each packet 78 times

Found in a survey of settings by an independent test of the transport.

With 1 ms of NIC latency and 16 MiB buffers, 18,018 packets caused 1,410,782 retransmissions. An idle NIC repeated a packet early every 30 us until the loss deadline, which deep buffers make 4 ms.
The interval now doubles while nothing arrives: 126,126 retransmissions, and the run takes 0.9 s instead of 17. Those remain, since the latency is not declared and no sample has arrived yet.

An overdue stripe was also reassessed once a round trip for the whole deadline. That interval is now at least an eighth of its age.

A survey scenario that seemed never to end (258 senders, 1 GiB buffers, 50 ns links) is no hang: its first step takes 20 ms against an ideal of 10, in windows of 0.2 us, which is about 40 s of computing.

Test: `MeasuredRttTest.EarlyRetransmissionsBackOff`.
