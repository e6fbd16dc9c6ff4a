# Trimmed senders of short writes repeated together (partly fixed)

- **Found by** an independent test of the transport: `transport-short-incast-small-buffer`. 0.2.0 has it too.
- **Symptom.** With a buffer far below the bandwidth-delay product, a healthy 512-to-1 incast of 1 to 8 packets a sender took 3.8 to 11 times the fair share.
- **Cause.** A sender whose only stripe was trimmed took a random phase only if it was in debt. Otherwise all repeated at once, and one buffer of packets passed in each round trip.
- **Fix.** It always takes a random phase. Of 96 cases with trimming (100 to 800 Gbit/s, links of 1 and 3 us, buffers of 32 and 128 KiB), 6 exceed 3 instead of 28, and the mean ratio is 1.88 instead of 2.68.
  A phase only after the first grant fixed the first step alone.
- **Cost.** An incast that needs one repeat can take longer: 2.15 instead of 1.41 for 4 KiB at 400 Gbit/s and 128 KiB. In 136 seeds of `survey_incast.py`, none rose by more than 4%.
- **Open.** The script's last case, 800 Gbit/s with 3 us links and 32 KiB, takes 5.0 instead of 9.0, so the script still fails. The cases without trimming have no NACK, and were not examined.
- **Tests.** `ShortWriteIncastTest.TrimmedSendersDoNotRepeatTogetherIntoSmallBuffers`. Expected failure: `KnownIssueIncastTest.ShortWritesFinishInTimeIfTheBufferIsFarBelowTheBandwidthDelayProduct`.
- **Since then** [slots](../short-writes.md) have taken that case to 2.6, and its test is an ordinary one.
- **Later.** The phase spans the interval of the dropped packets, not of a full stripe. In 72 such incasts with trimming, the first step's mean ratio fell from 1.54 to 1.47. Test: `RateGrantTest.TrimmedLonePacketWaitsAtMostItsOwnInterval`.
