# A crashed sender of high priority kept its share too long

- **Found by** an independent test of the simulated transport.
- **How it showed.** On two planes of 25 Gbit/s, the sender of a high-priority ring crashes beside a 6-to-1 incast. The healthy senders took 589 us, 4.56 times the fair-share time, against 300 us with normal priority.
- **Cause.** `Receiver::expire_senders` freed the 15/16 share after one to two periods that are long enough for the slowest grant.
- **Fix.** The high priority as a whole has almost the line rate, so it expires after 4 R without a packet. Over 8 seeds, P4 is `broken` in none instead of 2, and the worst job takes 0.56 of its time. 2 R gave 0.53, and 8 R 0.62.
- **Test.** `StepTimeTest.test_crashed_sender_of_high_priority_loses_its_share`.
