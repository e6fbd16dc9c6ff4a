# An incast behind long, narrow core links stalled a connection for 3 ms

- **Found by** an independent test.
- **How it showed.** A healthy 512-to-1 incast of 64 KiB over eight core links of 25 Gbit/s and 10 km took 3.6 to 4.0 times its ideal time, and broke P4.
- **Cause.** The senders had equal shares and started together, so each sent a stripe every 351 us at the same moment, and most were trimmed each time.
- **Fix.** After a trim before the last hop, a NIC whose share allows under a stripe in a drain time draws a new phase.
- **Result.** A stall of 725 us, and 1.31 times the ideal time. 40 new incasts over such links take 0.95 of their time, at worst 1.47, and none breaks P4, against one.
- **Cost.** 40 healthy rings and all-to-alls over narrow cores take 1.004 times as long, at worst 1.05.
- **Test.** `NarrowCoreIncastTest`.
