# A late probe reply stalled the next step

- **Found by** an independent test of the transport, which also named the cause. 0.2.0 does not have it.
- **How it showed.** Beside a spine with 20 to 135 ms of extra delay, later steps of an incast took 19 to 540 ms instead of about 1, and one had a `timeout`.
- **Cause.** An overtaken reply counts in a long stall, and the idle time between steps was taken for one.
- **Fix.** A connection without unacknowledged packets has no stall. All 48 runs take at most 1.3 ms.
- **Test.** `LaterStepTest.LateReplyToAnIdleConnectionDoesNotDelayTheNextStep`.
