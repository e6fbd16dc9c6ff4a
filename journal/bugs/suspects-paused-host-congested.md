# A paused host is missed under congestion

- **Found by** an independent test of the suspects' fixes.
- **Symptom.** Of two hosts of 32 that pause for 1 ms in an all-to-all, one or both are missed: 8 of 8 seeds, as in 0.2.0. Hosts that crash are named. Without trimming, one paused host of 16 is missed too.
- **Cause.** `has_losses_without_congestion` rejects the host's source (12,217 losses, 68 duplicates), by elimination because `is_silent` is false. Not confirmed: its span may include arrivals after the host resumes.
- **Fix.** A debug print confirmed that: the missed hosts had losses until 1,097 and 1,159 us, the named ones until 1,023 us, and the pause ended at 1,010 us. `is_silent` now ignores the last tenth of a burst's losses. 0 of 8 seeds fail now, and 150 seeds of `survey_suspects.py` give the same figures as before.
- **Test.** `DiagnosisTest.test_paused_hosts_are_named_under_congestion`.
- **Without trimming** the host is named for its outage in [the delivery log](../suspects-delivery-log.md): `DiagnosisTest.test_paused_host_is_named_without_trimming`.
