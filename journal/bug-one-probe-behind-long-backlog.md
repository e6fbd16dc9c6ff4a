# A long backlog left a silent connection with one probe

- **Found by** a review of [an earlier fix](bug-requests-starve-slow-link.md), which had replaced the 20 ms backlog of a test by one of two round trips.
- **How it showed.** The original test failed: no probe was sent in a tenth of the timeout.
- **Cause.** `ControlLimiter` admitted the next probe only after the previous one had left its port, even if that took two timeouts.
- **Fix.** It admits one in each sixteenth of the timeout.
- **Cost.** Up to 16 headers of each priority for each silent peer in a timeout. Of 800 random jobs with a slow NIC, 63 have a failed write with or without it.
- **Tests.** `LossRecoveryTest.ProbesResumeWhileADataProbeWaitsForItsPort` has its original body again. The short backlog stays as `ProbesResumeWhileADataProbeWaitsBehindAShortBacklog`.
