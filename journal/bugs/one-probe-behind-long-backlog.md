# A long backlog left a silent connection with one probe

- **Found by** a review of [an earlier fix](requests-starve-slow-link.md), which had replaced the 20 ms backlog of a test by one of two round trips.
- **How it showed.** The original test failed: no probe was sent in a tenth of the timeout.
- **Cause.** `ControlLimiter` admitted the next probe only after the previous one had left its port, even if that took two timeouts.
- **Fix.** Behind a backlog of over a timeout, it admits one in each sixteenth of a timeout.
- **What failed.** Doing so behind any backlog. An independent test then had 4 to 7 failed writes after an outage of a NIC at 1 Mbit/s: `RegressionTest.ProbesDoNotFillTheBacklogOfASlowNic`.
- **Cost.** Up to 16 headers of each priority for each silent peer in a timeout.
- **Tests.** `LossRecoveryTest.ProbesResumeWhileADataProbeWaitsForItsPort` has its original body again. The short backlog stays as `ProbesResumeWhileADataProbeWaitsBehindAShortBacklog`.
