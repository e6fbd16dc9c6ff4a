# The queries of NICs with one port filled a slow receiver's link

- **Found by** `RegressionTest.ProbesDoNotStarveADegradedReceiver`, which failed.
- **Symptom.** In an incast of 128 senders on one plane, into a NIC at a tenth of 1 Gbit/s with a timeout of 5 ms, some write timed out in 5 of 24 seeds.
- **Cause.** A connection sends at most four unanswered queries about short stripes. With one port no stripe is short, so each packet was queried twice: 25 ms of the slow link, ahead of all data. The probes then queued for 6 ms.
- **Fix.** The limit applies to every stripe of such a NIC. None of the 24 seeds fails.
- **Survey.** In 100 incasts into a NIC at a tenth or a hundredth of its rate, 17 have timeouts, as before: [the probes alone can fill such a link](short-timeout-overrides-grant.md). The others take 2% less time on average, and at most 5% more.
- **Test.** The same one.
