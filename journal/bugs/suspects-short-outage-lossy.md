# An outage of a few microseconds read as `lossy`

- **Found by** an independent test.
- **Symptom.** A leaf that was down for 2 us had the symptom `lossy`.
- **Cause.** An event has the time of its departure. Packets from a leaf and to it reach it several microseconds apart, so only half of those in the interval were lost.
- **Fix.** A short interval is an outage if nearly all packets are lost among those that agree in their side of the component and their route's length.
- **Test.** `SuspectsScaleTest.test_brief_outage_in_a_sampled_run_reads_as_down`, which was an expected failure.
