# `spray serve`: a rank that timed the other ranks measured wall time after 5 s

- **Found by** an independent test of [the fix for the idle clock](serve-holds-stop-clock.md), which caused it (`v-clients-idle-timer-measures-wall-time`).
- **How it showed.** Only rank 0 read the clock, and waited for two ranks that exchanged 200 round trips. With scenarios/serve.toml it measured 4,824 us for 6 s, and then 34,836 to 110,724 us.
- **Cause.** A reader counted as measuring only while it was active itself. The scenario's next step then became overdue, and idle time ran between the other ranks' writes.
- **Fix.** A client that has read the clock counts as measuring until it leaves. So does every client of 0.2.0, whose library can read the clock without a request.
- **Still open.** Beside such a client, writes without a pause again delay steps and faults in wall time. Their simulated times are right.
  The server cannot tell an idle reader from one that times the others, and a wrong measurement is worse. Expected failure: `KnownIssueClockPacerTest`.
- **Test.** `SlowClockTest.SkipsNoIdleTimeWhileClientTimesWritesOfAnother`, and `ReachesFaultBesideClientThatWritesWithoutPause` for a reader that has left.
