# A late short incast after an all-to-all was slow to judge

- **Found by** an independent test of [the previous fix](p4-queued-pass-time.md).
- **How it showed.** With a 64-byte incast after a 32 KiB all-to-all of 512 NICs, a run took 9.4 s of CPU time instead of 0.9 s. At 128 KiB it was stopped after 70 s.
- **Cause.** The fluid model served all earlier writes to the receiver in the incast's intervals of 0.5 us. So did it while an incast's write waited behind one of them.
- **Fix.** Intervals double with the time from the nearest post of a late incast, up to that time over `interval_divisor`, so their count is logarithmic in the ratio of durations.
  The divisor is 2^22 over the step's writes, and at least 16, or 128 in the pass that gives the reported ratio.
  On a loaded machine the run takes 2.2 s against 1.5 s without the incast, and 4.1 s against 3.7 s at 128 KiB.
- **Tests.** `LinkSharesTest.BoundsTheIntervalCountBeforeAPost` and `BoundsTheIntervalCountBehindABacklog` count the intervals. `KeepsTheResolutionAtEachPostThatNeedsADuration` guards the accuracy.
- **Cost.** In a step of many writes the end of a modelled backlog is less exact, which can move a borderline verdict between `broken` and `inconclusive`.
  Verdicts and evidence were identical in 3,706 random jobs of 24 to 64 NICs (751 `broken`, 593 `inconclusive`) and 312 all-to-alls of 192 to 512 NICs with an incast (88 and 13).
- **Not kept.** A fixed divisor of 16 turned 4 of 3,069 of the small jobs from `broken` to `inconclusive`, three of them with a flapping plane.
  Omitting the writes that were placed before the incast was not tried: it drops the model's backlog, and does not bound the wait behind a long write.
