# Slow links were missed in runs with many reports

- **Found by** a smaller copy of the main job on typical hardware: 512 hosts, and 40 links at a quarter of their rate.
- **Symptom.** 27 of the 40 were not listed. At full size the slow links read `down` or `lossy`.
- **Cause.** A slow link that carries its load is listed if it makes 4% of its packets late, in 256 reports. A run with many reports keeps about 32 of a link as events, and the rule counted those.
- **Fix.** Each event has the period of that thinning, and the rule counts the reports. It now misses 1 of the 40. At full size the slow links read `delayed`, since a full queue has a steady delay.
- **Side effect.** An independent test found the link of an incast's receiver confirmed. Its late packets to a slow NIC were known to be that NIC's, but its other late reports now counted too, and hid that. The other events are now tested without those reports. Leaving out all doubtful events, losses too, cost 294 confirmed dead links in 3 of 2,000 runs.
- **Tests.** `SlowAddedEventTest.SlowLinksAreListedIfTheirReportsAreThinned` and `SuspectsScaleTest.test_incast_does_not_confirm_the_peer_of_a_slow_link`.
