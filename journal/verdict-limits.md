# Three limits of the verdict on P3

Each has an expected failure in `SlowKnownIssueVerdictTest`. The definitions are in [verdict-records.md](verdict-records.md).

## Large steps

A step of over 2^27 packets has no record of each write, so its senders' backlogs are unknown. A miss is certain only with an upper bound on the drain time.
I put each bound into the exact replay of 200 jobs of `survey_recovery.py`, a third of them with the oblivious policy. 46 have a pace below 0.85, and the recovery test flags 11 of those in a large step.

| Drain time | Misses shown, of 46 |
| --- | --: |
| Until the posted writes end. No bound: a sender's backlog includes bytes in later queues | 25 |
| That, plus a round trip and three full queues | 16 |
| The largest backlog of a receiver, times the most connections of a sender | 9 |
| The second with the step's end, or the fault-free ideal time if that is less: chosen, since it needs no new record | 17 of 48, below |

The end alone cannot show a rate that stays low, since that moves the end; the ideal time can.

| Jobs, judged as large ones | Exact pace below 0.85 | Shown by the bound | With `limit_exceeded` | Shown wrongly |
| --- | --: | --: | --: | --: |
| Those 200, with an unposted block that makes them large | 48 | 17 | 24 | 0 |
| 400 others, with windows, rounds, tiny writes, pods, two planes, repairs or 2 MiB buffers | 69 | 11 | 13 | 0 |

The first group's remaining paces are 0.55 or more. The second's go down to 0: the bound is useless for dependent writes and behind deep buffers.

The exact pace at any size was not built. I estimate 7 GB for the main job's records and 70 s on one thread for its replay, although its lower bound passes.
Records of the tail alone, within today's memory, would cover its last 42 us. The senders' acknowledged bytes are what the [online design](pace-and-control.md#acknowledged-bytes) used, with a hook for each ACK.

The recovery test lacks the exact share too. An independent test found 2 of 261 jobs `held` as large steps that exceed the recovery limit as small ones. That needs the same records, and was not attempted.

## A harmless outage

An outage of 300 ns that destroys at most two packets is `broken` in 7 of 40 seeds of an uneven all-to-all. The healthy paces of that job range from 0.5 to 1.0.

| Option | `broken`, of 40 |
| --- | --: |
| One control | 7 |
| The pace must also be below 0.85 of the control's | 6 |
| Four more controls, with 1 to 4 ns more link delay, of which none may fail | 1 at most |

The last takes six runs for two, is still wrong, and turns the others into `inconclusive`. It was not kept. `limit_exceeded` is right in all seven: the pace is below 0.85.

## Short rounds

A ring of 16 KiB rounds beside a dead link takes 795 us for 371. It never owes the 100 packets of a window, and no receiver is saturated, so neither test applies.
A test of the step's time against the control's would be a new limit, and would fail on the losses of the first 200 us, which the promise allows. The fault's [repair cost](bugs/fault-cost-omits-earlier-rounds.md) now reports 404 us of the 424, without a control.
