# Tiny writes filled the window long before the link

- **Found by** an independent test of the transport, as a lead: 200,000 writes of 8 bytes to one peer took 13.8 times their ideal time.
- **Cause.** The ideal time, 72 wire bytes a write, is right. The window counted packets as if all were full, so about 780 writes passed in a round trip that has room for 11,000.
- **Attempt, undone.** After the first ACK, writes below one MTU count by their size, up to the granted rate. The stream takes 2.7 times its ideal time, that of four senders 1.05 instead of 3.5, and one of 300-byte writes 1.01 instead of 2.9.
- **What failed.** Without the bound of the grant, 32 senders overran their receiver: 1.24 instead of 1.02.
- **Cost.** Such a connection has up to 4,096 stripe records instead of 780. With 128 senders a step took 0.5% longer.
- **What remains** is the sequence range, 4,096 packets in a round trip, which bounds the receiver's state. With 2% loss on a plane the stream takes 3.6 times its ideal time.
- **Why it was undone.** An independent test of the change found that the larger window overruns a degraded receiver: 3,000 writes of 1,000 bytes into links of 400 Mbit/s took 41 instead of 15 ms. Of 120 random such jobs, 11 were over 1.3 times slower and 11 as much faster, and P4 was newly `broken` in 9; without the rule those counts are 3, 2 and 5.
- **Narrower rules that failed.** Only while the round-trip peak is below the loss deadline, or the latest ACK was timely: the queue has overflowed by then. At most half a buffer in flight: 6 slower runs and 8 newly `broken`.
- **Fix.** The window grows by one packet with each short one that is acknowledged without a queue, and shrinks by four with each other. A degraded receiver returns few ACKs, so it never grows there.
  20,000 writes of 8 bytes take 66 us instead of 217, 2.95 times the fair share. 40 random streams, half of them into degraded receivers, take 0.93 of their time and none is slower; on 40 new seeds 0.95, at worst 1.16. Growth by two gained less: 0.96.
- **Tests.** `DegradedReceiverTest.test_short_writes_do_not_overrun_the_receiver` and `TinyWriteTest`, in `scenarios/runs/incast_test.py`.
