# Overlapping holds and periodic activity stopped the clock of `spray serve`

**Found by** an independent test of [the first fix](bug-serve-client-stops-clock.md). Scripts: `serve-large-retries-stop-clock`,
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

**Still open.** A client whose writes enter the fabric without a pause of 100 ms keeps the *idle* clock still. Packets, the timers of open writes and restarts
that a client waits for are not affected, but a later step or fault is, and so is a client that only watches `spray_get_time`. Charging that wait to the
budget was rejected without a trial: a stream of 64 MiB writes leaves the fabric idle during each upload, and one idle step of 10 ms is 14 times
such a write's duration, so every long measurement would be wrong. The pacer cannot tell that stream from a client that writes and sleeps.

**Tests.** `ClockPacerTest.AdvancesBesideActivityOfAnyPeriod`, `AdvancesBesideUploadsThatOverlapWithoutEnd`, `AdvancesBesideReceiverThatIsAlwaysBehind`,
`SkipsNoIdleTimeInStreamThatExhaustsHoldBudget` and
`GrantsNoHoldWhileClientRetriesOnCrashedHost`. Expected failure: `KnownIssueClockPacerTest.AdvancesIdleClockBesideClientThatWritesPeriodically`.
