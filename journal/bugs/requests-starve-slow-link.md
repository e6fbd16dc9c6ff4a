# Queries and probes starved a slow link until writes timed out

- **Found by** independent tests of the transport; see [the earlier, partial fix](probe-replies-queue-without-bound.md).
- **How it showed.** Of 4,000 writes of 64 bytes into a NIC at 100 Mbit/s, 3,999 ended as `timeout`, at the default 100 ms. None does now.
- **Causes.** Every request had strict priority over data, and every answer allowed more. A slow NIC's own FIFO filled with repeats for a few peers. The progress timeout was shorter than such a link's queue.
- **Fix.** A connection without progress has two requests in the control class, and then one probe in a third of the timeout. The rest queue with the trimmed headers. `ControlLimiter` gives each peer one packet of each kind behind a backlog. The progress timeout is at least 8 measured loss timeouts, and 16 timeouts if the probes are slow, mostly lost or unanswered.
- **Result.** Of 60 random incasts of 16 to 256 senders with timeouts of 2 to 10 ms, 17 had failed writes and 3 have; 1 and 5 exceeded the survey's limit of 5 to 6 s of computing. Of 800 new random jobs with a slow NIC, 9 and 3, and P4 is `broken` in 81 and 43. Of those, 91 are over 1.3 times faster and 7 that much slower, up to 1.52.
- **Cost.** If data can never arrive but a slow or lossy path still answers probes, the error takes 16 timeouts instead of 2; that part was [undone](progress-timeout-of-sixteen.md). A job that used to fail early now runs to its end.
- **What failed.**
  - Low priority for probes alone left 10 of the 60: the queries are the larger flood.
  - Low priority for every query beyond two, also with progress, changed the results of ordinary single failures, and tests of P3 failed.
  - Without the probes of retired entropy labels, a ring with a NIC at 20 Mbit/s had new timeouts in 11 of 16 seeds: 7,555 of them were ahead of its few replies. I first blamed `ControlLimiter`, and gave each priority its own entry, which changed no count.
  - An urgent probe's reply that kept the earlier round trip made it permanent, and thinned out the probes of a later flap. It now decays.
  - Counting marked duplicates as congestion fixed the same one run of 1,000 as the 8 loss timeouts, and is not kept.
- **Open.** The first 8 R of an incast keep their priority. With 2 ms, 128 senders on one link of 100 Mbit/s succeed, and 200 do not.
- **Tests.** `RegressionTest.ShortTimeoutAtADegradedReceiverCausesNoError`, `QueueLongerThanTheProgressTimeoutCausesNoError` and `LabelProbesDoNotStarveADegradedNic`. Expected failure: `KnownIssueProbeQueueTest`.
