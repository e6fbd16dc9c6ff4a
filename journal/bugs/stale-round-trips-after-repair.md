# Writes stalled for milliseconds after a slow NIC's repair

- **Found by** an independent test: 12 of 79 random jobs took over 15% longer than without keepalives.
- **How it showed.** The receiver of an incast was repaired at 6 ms, and a quarter of the writes ended between 9 and 17 ms.
- **Cause.** The repair delivers the whole backlog, whose answers have round trips of 6 ms. They stretched the loss timeout and the probe interval just when the queue was gone.
  A packet that was dropped shortly before the repair then waited for both. Without keepalives its short timer had probably expired by then.
- **Fix.** A lease's end dates the repair. Earlier probes give no round trip, an earlier stripe is lost one loss deadline later, and a silent connection probes at once.
  The last part alone changed nothing in the traced run, whose connection was not silent yet.
- **Test.** `KeepaliveTest.test_incast_ends_soon_after_the_repair_of_its_receiver`. Against 0.4.0, 13 of 70 jobs were over 15% slower and 11 faster; now 2 of 68 and 23, on the seeds of the trace.
- **Open.** The backlog's ACKs still stretch the timers of later packets, as in 0.4.0, for two loss timeouts.
  An independent test found that an outage of 20 us just after the repair stalls an incast for 22 to 24 ms, for 9 to 13 in 0.4.0. It probably drops the last keepalives, which are sent once; repeating them was not tried. `KnownIssueLossTimerTest` has both.
