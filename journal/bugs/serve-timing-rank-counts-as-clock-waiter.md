# `spray serve`: a rank that synchronized through a pipe measured wall time after 5 s

- **Found by** an independent test of [the fix for the idle clock](serve-holds-stop-clock.md), which caused it (`v2-clients-timing-rank-counts-as-clock-waiter`).
- **How it showed.** Rank 0 read the clock before and after 200 round trips of two other ranks, and waited for them on a pipe. It measured 4,800 us for 6 s, and then medians of 44,816 to 99,532 us.
- **Cause.** The gateway took two requests for the time, more than 10 ms apart with no other activity, as a wait for the clock. The idle clock then ran between the other ranks' writes.
- **Fix.** That guess is removed. While any attached client has read the clock, no time is overdue. The pacer hears of a new reader with its first request. The original case reads 4,800 us throughout.
- **Rejected.** Telling a waiter by the rate of its requests. A program that samples progress sends the same requests, and this was already the [second](serve-idle-timer-measures-wall-time.md) wrong measurement from a guess.
- **Still open.** A client that waits for the clock beside one that writes without a pause is again delayed without limit, as in 0.2.0. A wrong measurement is worse.
  Expected failure: `KnownIssueClockPacerSlowTest.AdvancesClockForWaitingClientBesideWriter`, with real clients. An independent check found that its first version, a unit test of the pacer, also failed as expected with the guess in place. So did a version that took the minimum advance, since the clock advances in bursts.
- **Test.** `SlowClockTest.SkipsNoIdleTimeWhileClientTimesWritesOfAnother`: its median was 19.6 ms with the guess, against a limit of 1 ms.
- **Why the server cannot fix it.** Both tests send only periodic writes and requests for the time. One needs an advance below 1 ms in 10 writes, and the other above 10 ms in 20.
  Only the client knows whether it measures or waits, so a fix needs a new call in libspray that waits for a simulated time.
