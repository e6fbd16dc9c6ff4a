# Overlapping holds and periodic activity stopped the clock of `spray serve`

**Found by** an independent test of [the first fix](serve-client-stops-clock.md). Scripts: `serve-large-retries-stop-clock`,
`serve-periodic-activity-stops-clock`. The slow receiver was a lead from the code.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Eight clients retried 16 MiB on a crashed host, and the clock advanced by 0.18 s in 29.5 s | Each upload's hold had a limit, but their union had none | The pacer has one budget for all holds: 5 s, spent during a hold and earned at the same rate without one. No hold applies within 100 ms of a post on a crashed host |
| A slow receiver that kept progressing held the clock without limit | Each payload renewed its hold | The same budget. Rank 0 tells the other owners in the round's summary when to ignore holds |
| A registration every 100 ms stopped the idle clock | A gap of 100 ms renewed the limit of 1 s, but the first step needs 110 ms | A gap renews the limit only by the time for which the clock has just run |

**A wrong guess.** An empty budget looked harmless to a lone stream, since the grace period stops the idle clock. But that ends 1 s after the last write, and
1 GiB takes longer to upload: `spray perf --size 1GiB --iterations 8 --depth 2` read 8,993 MiB/s, not 93,807. Without a budget, a transfer now still stops
idle time for up to 5 s after a write in the fabric, unless a client has posted on a crashed host within 5 s.

**Results.** Three runs each: the restart that is 2 s away comes after 2.4 to 3.2 s, and a bystander's write waits 0.14 s at most (one run with
two clients of 256 MiB: 14.6 s and 1.32 s). The stream of 1 GiB reads 93,807 MiB/s. Beside the
registrations the clock advances by 4.0 s in 10 s.

**Cost.** With an empty budget, a batch may start in several windows, and a slow receiver sees its completions later in simulated time.

**A client that writes and sleeps** still kept the *idle* clock still, since each write renewed the grace period. Packets, the timers of open writes and restarts
that a client waits for were not affected, but a later step or fault was, and so was a client that only watches `spray_get_time`.

Charging that wait to the budget of holds was rejected without a trial: a stream of 64 MiB writes leaves the fabric idle during each upload, and one idle step of 10 ms is 14 times
such a write's duration. The pacer now has a second budget of 5 s, which only gaps of more than 10 ms without any activity, upload or open write spend, and all other time earns.
While it is empty, there is no grace period. A stream has such gaps only when its process is delayed.

| Client, one run each on a loaded machine | Before | After |
| --- | --- | --- |
| 64 B and 50 ms of sleep: simulated time in 20 s | 0.003 s | 10.3 s |
| Then 1 MiB and 20 ms of sleep | 0.012 s | 13.2 s |
| `spray perf --verify`, 50 x 64 MiB, average MiB/s | 92,432 | 92,464 |
| The same, 4,000 x 1 MiB | 68,343 | 73,115 |
| The same, 4 x 1 GiB with `--depth 2` | 18,307 | 16,385 |
| `spray perf latency`, 15,000 x 64 B, average | 12.00 us | 12.00 us |

The cost: a program that computes for most of its wall time, in spans of 10 to 100 ms, sees that time on the simulated clock after about 5 s.

**A client that writes without a gap of 10 ms**, or is busy for more than half of the wall time, still kept the idle clock still. Its posts are those of a ping-pong or a stream,
whose measurement needs exactly that: 1 ms of idle time is 80 times its latency. "No rule on what the server sees can serve both" was a wrong guess: the server also sees who reads the clock.

The pacer now counts its lag behind a clock at wall speed while a time is awaited, and runs idle time up to that time once it is 5 s overdue. A client that only repeated `spray_get_time` awaited the clock too; [that part is undone](serve-timing-rank-counts-as-clock-waiter.md), and with it the gain in the table's first two rows.
The scenario awaits its next traffic or fault, unless a client that has read the clock [is attached](serve-idle-timer-measures-wall-time.md). The first draft lacked that exception. scenarios/serve.toml has a step every 300 ms,
so every `spray perf` of more than 5 s would have measured idle time. A review found that the second draft could stop the clock: exactly at an overdue time without an event,
its idle step was 0 until a client's next write (`AdvancesIdleClockThatStopsExactlyAtOverdueTime`).

| scenarios/serve.toml, one run each on a loaded machine | Before | After |
| --- | --- | --- |
| Simulated time that a waiting client sees in 15 s, beside a ping-pong | 0.123 s | 4.929 s |
| Beside a stream of 64 MiB | 0.043 s | 0.553 s |
| Beside a stream of 1 MiB | 0.033 s | 0.033 s |
| `spray perf latency` alone for 8 s, average | 12.00 us | 12.00 us |
| `spray perf` alone for 15 s, 1 MiB, average MiB/s | 64,654 | 68,460 |
| The same for 13 s, 64 MiB | 92,486 | 92,486 |

Only idle time can be skipped. Beside a stream, packets are in flight or held for an upload nearly always, and the clock has the speed of the simulation.

**Tests.** `ClockPacerTest.AdvancesBesideActivityOfAnyPeriod`, `AdvancesBesideUploadsThatOverlapWithoutEnd`, `AdvancesBesideReceiverThatIsAlwaysBehind`,
`SkipsNoIdleTimeInStreamThatExhaustsHoldBudget`,
`GrantsNoHoldWhileClientRetriesOnCrashedHost`, `AdvancesIdleClockBesideClientThatWritesPeriodically`, `AdvancesIdleClockInPausesOfAnyLengthAboveTick` and `SkipsNoIdleTimeInPingPongWithDelays`.
For a client without a pause: `AdvancesIdleClockBesideClientThatWritesWithoutPause`, `SkipsIdleTimeBetweenWritesOnlyUpToOverdueStep`, `SkipsNoIdleTimeInMeasurementForScenario` and `SlowClockTest`.
The first was the expected failure. It now has steps: without them, it contradicted `SkipsNoIdleTimeInPingPongWithDelays`.
