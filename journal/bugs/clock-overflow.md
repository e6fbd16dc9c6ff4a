# Simulated time beyond 106 days hung the run

- **Found by** a follow-up test of the limits: `follow-up/clock-overflow-hangs-run`.
- **Cause.** The parser bounds the planned delays, but nothing bounded the clock. Past the range of 64-bit picoseconds every deadline was due.
- **Fix.** `StepController` ends a run, on workers and `spray serve` too, before a step or a window past 105 days. The sum of a step's start and period could overflow by itself, and is capped.
- **Missed at first.** With a permanent fault the ideal time looped from day 76 on: it subtracted the step's start from "never", which then fell inside its horizon of 30 days. An independent test of the fix found that.
- **Test.** `ClosedFormTest.ARunEndsBeforeItsClockOverflows`.
