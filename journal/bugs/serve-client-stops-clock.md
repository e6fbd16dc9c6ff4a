# One client could stop the clock of `spray serve`, or end it

**Found by** independent tests of `spray serve` and of its clients. Scripts: `serve/retry-freezes-clock`, `clients/retry-stops-clock`,
`serve/stopped-uploader-stalls-others`, `clients/stopped-uploader-blocks-all`, `serve/client-probes-count-as-stuck`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A client that retried on a crashed host never saw its restart | Each post renewed the grace period, and took no simulated time | For 100 ms after a post on a crashed host, idle time runs as it does for an open write |
| The same for any activity without a write, such as registrations in a loop | The grace period had no limit | It ends 1 s after the last write in the fabric |
| A client that was stopped during an upload blocked all others | Any client's activity renewed the hold for the upload | Each uploader has its own deadline, which only its batches renew, for 5 s at most |
| A client's probes over a dead link ended the server with status 3 | Its windows counted as a stall of the scenario's next step | A served run has no limit on such windows. A step with no event at all is still stuck |
| By the code: a flood of inputs to another owner could delay every timer | An input in transit forbade an idle step | It delays the step by 10 ms at most |

**A wrong guess.** The first fix passed all five scripts, but not the regression test, in which a second client writes every millisecond:
the host was still down after 60 s, at 0.22 s of simulated time. Each busy window restarted the wall-clock wait for the idle step of 10 ms.
The timer of an open write had the same fault. While a client waits, the pacer now subtracts only the simulated time that has passed.

**Cost.** While one client retries on a crashed host, the others' computing time counts in what they measure. An upload of more than 5 s
no longer starts in one window. A scenario whose step has events for ever without progress does not end `spray serve`.

**Tests.** `ClockTest.RestartsHostOfClientThatRetries`, `CompletesWritesBesideClientThatStopsDuringUpload`, `LimitsHoldOfUploadThatNeverEnds` and
`CountsNoWindowOfClientsAsStallOfStep`; `ClockPacerTest.EndsGracePeriodThatActivityWithoutWritesProlongs` and
`RunsTimerOfOpenWriteAlthoughInputsAreAlwaysInTransit`.
