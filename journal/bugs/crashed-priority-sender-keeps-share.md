# Open: a crashed sender of high priority keeps its share too long

- **Found by** an independent test of the simulated transport: `core-crashed-priority-share`.
- **How it showed.** On two planes of 25 Gbit/s, the sender of a high-priority ring crashes beside a 6-to-1 incast. The healthy senders take 589 us, 4.56 times the fair-share time, against 300 us with normal priority. 0.2.0 takes 688 us.
- **Cause,** from reading only. `Receiver::expire_senders` frees the 15/16 share after one to two periods of two loss deadlines and four rounds.
- **No fix was tried.** It would change a heuristic, and no time was left to look for regressions.
- **Test.** `KnownIssueStepTimeTest.test_crashed_sender_of_high_priority_loses_its_share`, expected to fail.
