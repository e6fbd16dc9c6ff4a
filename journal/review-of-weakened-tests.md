# Review of the weakened tests and reworded promises

A model that wrote none of these changes read each test and promise that had become weaker between 0.3.0 and 0.4.0, and the changes of tests that followed 2f3c583d.
The runs used builds of 2f3c583d on a heavily loaded machine. Rows without a run were judged by reading. **Open** means that the weakness remained at 9a8ace95.

| Test or promise | Weakness | Verdict and reason |
| --- | --- | --- |
| **Sanitizers** | | |
| The filter `Slow` | It also matched 23 tests about slow links or owners, which therefore ran under no sanitizer | Restored: it matches a prefix. All 23 pass under ASan, and the 6 that belong there under TSan |
| `Slow` tests of UDP, the provider and `serve` | They close an endpoint beside calls on its domain or a peer's queries, and detect a killed peer before the timeout | Restored for `CloseWaitsForSenderWithoutBlockingItsDomain`, `CloseAnswersPeerThatLacksAcknowledgement` and `KillDoesNotCostTheTimeout`: 6 of 6 runs each under both sanitizers. One run of the others under TSan had no report; those that measure memory cannot run there |
| `Slow` tests of partitions, takeovers, MPI and NCCL's ended ranks | No sanitizer runs them | Open, for their cost. They were not run under TSan here |
| TSan omits the sequential programs, the regressions, closed forms, random oracle comparisons, `VectorInstructions*` and `pod_transport_test` | | Accepted: they simulate on one thread. `ThreadCountDoesNotChangeResults` runs the same generators on 3 and 32 threads. The other `runs.*`, `known_issues.*` and `verdict_test` are back |
| TSan omits `CopiedCheckpointTest` | It has a coordinator and a worker | Accepted: it takes 148 s under ASan. What is particular to it is a copy between runs; other tests resume checkpoints under TSan |
| The suspects' search is instrumented only in `suspects_test` | A breakpoint on `pthread_create` shows that this test never starts the threads of `fit_random_events`, `ModelErrors` or `list_suspects` | Open as a test. A fully instrumented `spray` reached those and `find_write_causes` in three runs, with no report. The threads of `list_reported_events` and `compact_logs` were not reached |
| `does_not_resume_a_served_directory` and `ServeAddressTest` request a status before the signal | Right for TSan, and stricter than a second signal. But no build then tested a signal directly after the address | Restored: SIGKILL does not wait, and `SlowEarlySignalTest` sends the early SIGTERM. 40 of 40 runs pass |
| **Other tests** | | |
| `LeafReplayTest`'s fixture; the tests of cbc8819c | | As strict: the new fields default to the old values, and the rest are additions |
| `ARunWithLiveWorkersElsewhereIsNotTakenOver` names a voter | A lock without a voter id no longer counts | As strict: `offer_records` always gives a locked file its id |
| The graphs' seeds and iterations were halved | | Restored in all four tests, which pass |
| `kElementCounts` of the collectives | 1.0 for 2.4 million | Accepted: it exceeded the concurrent segments, and now exceeds the concurrent lanes |
| CTest lacked the forecast's checker, most takeover checks and PyTorch | | Restored, with one seed of `check_forecast.py`. Its printed comparison omits a failed step's period, so seed 2 shows a miss of 5.4 against 1.7 s. PyTorch over MPI is no longer documented |
| The NCCL ranks aborted by reading their neighbors' outcomes | It hid a lost abort | Restored earlier. They consult each other only during the setup, where a listener cannot know its peer |
| A planted false success went unnoticed | | [Fixed earlier](bugs/checker-misses-false-success.md). Survivors' replays, pipelining and trains still had no planted defect |
| Two equal sides of a partition both finished | | Restored earlier: only the coordinator's side does |
| `SlowFailoverTest`, the uneven all-to-all | Seed 11 was dropped, and `--control` excused the dead leaf | Seed 11 is back. The dead leaf's three seeds hold P3 without `--control`, so that option can go |
| The same, oversubscribed | Only the pace is checked | Open; an expected failure has the verdict |
| 64 corrupting NICs | Only a confirmed plane is forbidden | Open: all 8 healthy planes are candidates, and none was in 0.3.0 |
| The dead leaf under an incast | Any further candidates | Accepted: they must form one group, and no evidence separates the leaf from its senders' links |
| The suspects at large sizes; healthy confirmed rows | No test | Partly restored by `suspects_scale_test.py`. Nothing tests the campus's dead leaf and cores |
| The report's gray link | 14 of 20 seeds must confirm it | Accepted: it must be first in all, and confirmed whenever the losses decide |
| The forecast's interval | 1.25 times the loss, not 1.0; its coverage came from allowances | Open: a wider interval is no better estimate |
| Healthy parity; unit tests without parity | One row for 8 packets, not 1% | Accepted: the counts are exact for the new design, and a test of retransmissions needs a loss that parity does not repair |
| `ShortWritesBesideALongOneFinishInTime`; expected failures with new seeds | They passed on one seed | Accepted: the limit is the original one, and the one-way failure now has nine seeds |
| The provider's tests set `report`; `ProviderMemoryTest` has a total limit | | Accepted: the default policy has its own cases, and the limit is the documented one |
| `PaceTest` reads `spray trace` | The judge depends on the product | Accepted: `failover_judge.py` uses only the CSV files |
| The gray NIC link; a truncated throughput.csv of 0.1.0 or 0.2.0; thousands separators | Their tests were deleted or relaxed | Restored earlier as expected failures; not fixed |
| One live spine (200 times the ideal); small buffers without trimming (11 times); P3 between pods (16 of 120) | Documented, with no expected failure | Open |
| The slowdown of 1.27 beside a flapping link; needless repeats beside a delayed receiver | They left the known issues without a new measurement | Open: neither is listed or measured |
| **Promises** | | |
| P3 and P4's stall allow four round trips between pods | Weaker than 200 us | Accepted: 50 km take 250 us one way, so no sender can react in 200 us. That four are needed is not shown |
| P4 is `not_tested` under faults or beside other traffic | Misses vanished | Restored earlier by `limit_exceeded` |
| Steps of over 2^27 packets have only a bound on the pace | | Accepted: a low bound cannot give `held` |
| P4 excepts a few packets a sender; an all-reduce between pods takes 1.3; DCQCN's queue; the leads over TCP and Gloo | | Missed targets, and stated as such. The first has an expected failure |
| An NCCL abort "may reach no peer" | | Fixed earlier. Before NCCL 2.28 it still fails the process's other communicators, which promise 75 now marks as not met |
| An abort is noticed after 5 to 13 s if a write is in flight | It was "at once" | Accepted: the earlier text was untrue, and the promise is "before the timeout" |
| A stopped client delays the others for 1 s; faults come late beside a client that never sleeps | It was 100 ms | Accepted: the earlier rule put wall time into simulated measurements |
| A rejecting firewall reads as an ended peer | | Narrowed earlier; the rest has an expected failure |
| The suspects' accuracy; the memory estimate's error | | Both now state the measured range, and are known issues |
| `format_version` stays 1 where a figure becomes `null` | outputs.md was changed to allow it | Weaker, and accepted: 0.4.0 has published those files as version 1, and the changelog names the figures |
