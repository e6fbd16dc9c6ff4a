# A late short incast made a later all-to-all take minutes to judge

- **Found by** an independent test of 12abca2, which caused it.
- **How it showed.** A step took 145 s of CPU time instead of 3.9 s.
- **Cause.** The fluid model served all later writes to the receiver too, in the incast's intervals of 0.5 us.
- **Fix.** It ends with the last write of a late block. Those durations are unchanged.
- **Test.** `LinkSharesTest.EndsWithTheLastWriteThatNeedsADuration`.
- **Incomplete.** An independent test of this fix found that an incast after the all-to-all [still took 9.4 s instead of 0.9 s](p4-time-of-incast-after-traffic.md).
