# A paused host is missed under congestion

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** Of two hosts of 32 that pause for 1 ms in an all-to-all, one or both are missed: 8 of 8 seeds, as in 0.2.0. Hosts that crash are named. Without trimming, one paused host of 16 is missed too.
- **Cause.** `has_losses_without_congestion` rejects the host's source (12,217 losses, 68 duplicates), by elimination because `is_silent` is false. Not confirmed: its span may include arrivals after the host resumes.
- **Open.** No fix has been tried.
- **Test.** `KnownIssueDiagnosisTest.test_paused_hosts_are_named_under_congestion`.
