# A failed step hid the low pace of another

- **Found by** reading the verdict's code.
- **Symptom.** P3's `limit_exceeded` and `faults[].pace` were `null` if any write of the run failed, although an earlier step had a pace below 0.85.
- **Cause.** A step with failed writes has no pace, and the report applied that to the whole run.
- **Fix.** The other steps keep their pace. No limit or window changed.
- **Not fixed.** A harmless outage can read `broken`: one control cannot show how often a healthy run has such a dip. A slow ring of short rounds exceeds no limit, since little is owed at any time.
  Both need other limits or windows. `SlowKnownIssueVerdictTest` has them, and [verdict-limits.md](../verdict-limits.md) the attempts.
- **Test.** `ExceededLimitTest.test_crash_in_a_later_step_does_not_hide_a_low_pace`.
