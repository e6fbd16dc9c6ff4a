# The first reply after an outage pinned a slow link

- **Found by** an independent test of the transport, as a false timeout and as two incasts whose P4 was `broken`. 0.2.0 passes those three scripts.
- **How it showed.** An incast's receiver had one link at 10 Mbit/s and paused for 17 ms. A write ended as `timeout` in 3 of 20 seeds. With other rates, later steps took up to 13 ms instead of 0.28.
- **Cause.** A probe that waited on the slow link until the outage ended got the first reply. Its plane then carried all data, and its round trip set the loss timers. The link went on delivering old probes, which ended each later silence in the same way.
- **Fix.** Such a reply triggers probes of two other planes. A timely reply replaces the route, and a timely data ACK then lowers the timers. A slow reply to a probe that is older than a timely one selects no route.
- **Result.** The scripts show it in 0 of 30 runs instead of 13. Of 400 new random jobs with an outage and a slow or delayed component, 52 are over 1.3 times faster and 2 that much slower. P4 is `broken` in 67 instead of 108, two of them new. This includes the other changes to the timers.
- **Cost.** Two more headers for each silence that a slow reply ends.
- **What failed.**
  - Lowering the timers at the timely reply. A probe passes an idle slow link in time, and three incasts into a wholly slow NIC took 1.5 to 1.9 times as long.
  - Without the rule for older probes, an all-to-all still had timeouts in 3 of 14 seeds.
- **Tests.** `SlowImpairedPlaneIncastTest.test_first_reply_*`.
