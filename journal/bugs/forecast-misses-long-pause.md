# A forecast lost nearly all the cost of a long pause

Found by an independent test: 11 pauses of 30 s cost a run 328 s, and the forecast said 3.0 s. 0.4.0 said 0.29 s.

Cause: the timeline failed every step of a pause after one timeout. But a paused host runs no timer, so the first step lasts until the pause ends.
A sample's warm-up thus waited out the pause, its measured step succeeded, and the failures became successes.

Fix: a step that fails beside a paused sender lasts until that pause's end. That job's forecast is now 328 s, with 11 restarts.

Test: `TimelineTest.LongPauseFailsOneStepThatLastsUntilItsEnd`.
