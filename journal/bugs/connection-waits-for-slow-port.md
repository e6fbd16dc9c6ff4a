# A connection waited for its slow port beside a healthy plane

- **Found by** an independent test of the transport, which also named the cause.
- **How it showed.** On two planes with one leaf at 1 Mbit/s, writes ended as `timeout`, and steps took 570 to 820 ms. With that leaf dead they take 0.37 ms.
- **Cause.** A receiver throttles its congested, healthy plane by advertising it as retired in some ACKs. After such a last ACK the sender waited for the whole backlog of its other port.
- **Fix.** It chooses again after an eighth of its stall time, and forgets the advertisement if no ACK is due. The steps take at most 0.53 ms.
- **Survey.** 300 random slow leaves, planes and links take 0.96 of their time with the first rule alone, and 0.89 with both. The worst takes 1.47 times as long.
- **Test.** `LaterStepTest.SlowLeafOnTwoPlanesCostsLittleMoreThanADeadOne`.
