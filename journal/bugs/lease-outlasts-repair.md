# A keepalive's lease outlasted the repair of a slow NIC

- **Found by** an independent test of the [keepalives](../keepalives.md), which caused it.
- **How it showed.** A ring beside a dead plane, 5 ms after that repair, took 45,659 us for 384. An incast whose receiver was repaired at 3 ms ended at 28.8 ms for 6.3.
- **Cause.** Only a probe's reply ended a lease before half a timeout, nothing ended a NIC's own, and the timers under a lease were set to its end.
- **Fix.** A receiver that finds its links repaired ends its own lease, and sends each peer a last keepalive. The timers are checked at an eighth of their age, and a stripe with a timely member does not wait. The ring takes 402 us, and the incast 7.4 ms.
- **Cost.** Of 79 new jobs with such a repair, 12 are still over 15% slower than without keepalives, and 9 faster.
- **Test.** `KeepaliveTest.test_leases_end_with_the_repair_of_the_receiver`.
