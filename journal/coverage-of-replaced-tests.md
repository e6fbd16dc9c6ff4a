# Replaced tests covered less than the originals

**Found by** an independent reading of the tests that replaced `path_evidence_test.cpp` and `route_weight_test.cpp`.

**Symptom.** Three of the eight original cases had no equivalent, so these defects would have passed:

- merging a route's `first_time` by maximum, or overwriting its `excess_delay_ns`;
- keeping a link in use although a marked packet waited far longer than a full queue explains;
- ignoring the answer to an initial probe in `PathHealth::handle_probe_reply`, or treating every answer as a sign of loss.

**Cause.** The logic moved from `RouteWeight` into its caller, and the tests stayed with the class. The new sample test's helper made every event with the same time and no delay.

**Fix.** `EventSampleTest.IsBoundedAndIndependentOfHowEventsAreDivided` varies the observer, time and delay again, and checks the merged values. `SymptomAttributionTest` drives `PathHealth` directly.

**Check.** Each of five planted defects (the two of each of the first and last items, and an inverted ECN condition) fails at least one of these tests.

## The store, the verdicts, the lists and the served clock

After 0.3.0 these redesigns changed or deleted 253 test cases. Read against their originals, 15 were weaker. The others are as strict, or follow a documented change of behaviour.

| Weaker cases | What passed unnoticed | Repair |
| --- | --- | --- |
| 1 of `ForeignSummaryTest` lost an input | `--resume` accepted a summary of 0.2.0 beside another run's longer writes.csv: the row count had become a lower bound | It must be equal again |
| 5 of `ReleasedThroughputTest` expected a note instead of a refusal | A truncated throughput.csv of 0.1.0 or 0.2.0 counted as finished | `legacy_rows` compares it with writes.csv, and the rows of all watched NICs with their sum |
| 2 of `WriteListTest` lost inputs | The rows under a header such as `job,src,dst` were dropped as titles if a complete header followed | A title is refused if it has numbers under two column names of the line above |
| `ASenderOffersNothingForWritesThatItHasNotPosted` went with its class | The rule still exists, in `RecoveryMeter` | The case is in `RecoveryTest` |
| `test_rows_that_the_record_counts_are_missing` also removed the workers' copies | Damaged rows beside those copies | The original fault is a second test |
| 2 of `SlowFailoverTest` checked only the pace | With `--control`, the oversubscribed all-to-all beside a dead link breaks P3: it recovers in 3,965 us. Its digest is that of 0.3.0, whose judge missed it | Judge both with `--control` |
| 2 of `SharedLeafIncastTest` got one fair-share time of 496 us for all blocks | 0.3.0 judged the worst blocks against 465 and 456 us | Use those times |
| `FullDiskOverwriteTest` lost its errors on the tables | A sweep's `--overwrite` now deletes the earlier runs before it finds that it cannot write a table | It writes the tables first, and refuses with no change |

`RunDirectory::restart_with_faults` had no test of its own. Removing any of its four calls and assignments that save the faults, drop the checkpoints, drop the rows or save the progress now fails `RunDirectoryTest`.

The last one to eight rows of throughput.csv were removed from 24 random runs whose summaries had the keys of 0.2.0. Every build accepted the 24 whole files. Truncations accepted:

| | 0.3.0 | The record's first version | Now |
| --- | --: | --: | --: |
| With writes.csv, of 81 | 0 | 22 | 0 |
| Without it, of 72 | 0 | 30 | 14 |

The remaining 14 need the traffic plan or report.html, which the store does not read. `--resume` changes no file there, and says that the rows are not verified.

What did not need a repair:

- The explicit limits of the other incast tests under faults equal those in the evidence that 0.3.0 prints for its worst step, apart from the flapping NIC's stall, which now includes the outages. No test became vacuous through `not_tested`.
- The outside judges are unchanged by default, and `spray` must now agree with them within 0.02 instead of 0.05.
- A list row with the header's field count is read as written, so `1,9,131,072,0` under five columns is 131 bytes, where 0.3.0 refused it. That is the documented price of the two rules.

## The transport, the provider, UDP and the suspects

No fault test of these areas lost a seed, and no workload or timing became easier. Most changes turn an expected failure into a plain test with the same inputs.

| Weaker cases | What passed unnoticed | Repair |
| --- | --- | --- |
| The provider's tests all set `SPRAY_ON_PEER_FAILURE=report`, apart from those of the policy | Under the default: an inject that fails during `fi_close` without ending the process, and an exit for a failed peer that no operation names | Two cases in `ProviderFailurePolicyTest`. Each fails with its defect planted |
| A test of 64 NICs that corrupt 2% forbade any row for a plane, and now only a confirmed one | 0.3.0 wrote no row. Now 14 of 27 candidates are healthy | None: docs/suspects.md states that limit |
| The test of a dead leaf under an incast expected one row, and now accepts any candidates after it | A group of any size | Open |

The first version of the inject's case passed with its defect: before the first contact `fi_inject` returns `-FI_EAGAIN` until the peer has failed, so the close never began.

With `exit` in place of `report`, 112 of the provider's 134 fast tests pass. The other 22 test a failed peer or a lost cluster, and end with the provider's message.

### The gray NIC link

A bound on step time, 1.02 of the healthy 334.8 us, replaced the expected failure that long writes leave a NIC link that drops 2%. Planted defects, on the test's three seeds:

| Defect | Step, us | The test |
| --- | --- | --- |
| None | 339.4 to 339.9 | Passes; the limit is 341.5 |
| A port with a penalty is avoided whatever the slack | 375.6 to 376.2 | Fails |
| Losses are detected only at the loss timeout | 346.1 to 361.7 | Fails |
| It is never avoided, not even by the last packets | 344.1 to 347.1 | Fails |
| A partial ACK does not shorten the stripe's timer | 341.4 to 344.2 | Fails, on two seeds |
| `avoid_lossy_ports` does nothing | As with none | Passes: it has no effect in this scenario |

### The suspects' tests

`assert_exact_diagnosis` accepts a group of any size, so a model could pass by listing more candidates. It has not, overall. In the 201 runs of `diagnosis_test.py`, with 574 faults:

| | 0.3.0 | The first likelihood model |
| --- | --: | --: |
| Rows | 814 | 676 |
| Healthy rows | 367 | 154, none confirmed |
| Confirmed faults | | 442 |

Six cases have more healthy candidates than before, by over one a run.

### Changed by design

- Seed 11 of the uneven all-to-all beside a dead link became an expected failure with the exact pace test, not with a change of the transport ([verdict-records.md](verdict-records.md)).
- `SlowFailedPeerTest` sets the 5 s that were its default, and also requires the provider's message. `SlowOutageTest` covers the default timeout.
- A close no longer lingers for 60 ms. `SlowCloseAnswersFirstQueryDuringTheClose` has one attempt instead of 50, and the two expected failures of late or lost queries pass.
- `ProviderMemoryTest` tests the new limit. The default's extension to 16 times `kMaxBufferedSize` is still in `ProviderProgressTest`.
- Four cases of `EstimateTest` compare one leaf's estimate instead of the run's. Two would fail on the run's, because the analysis of the packet logs now sets a floor of 65 MiB there. With one and four lossy planes, the measured peaks are 63 and 76 MiB.

## Five files that were deleted with their designs

The two Python files of 0.3.0 were run unchanged against the new store, and again with each expected refusal replaced by a comparison of all files' contents.

| File | Cases | Today |
| --- | --: | --- |
| `converted_table_test.py` | 6 | 5 pass, among them both expected failures. The other expects a refusal to replace a table with a run's only result. That table now moves to `replaced-N`, and none of its 13 formats lost a byte. `edited_table_test.py` has these rules; the store no longer parses the table, so the formats need no cases |
| `stale_manifest_test.py` | 14 | 8 pass, among them the expected failure. One gets its refusal in other words. In five the files move to `replaced-N` instead of being refused or left in place, and none is lost. `stale_record_test.py` and `user_files_test.py` have these rules |
| `fault_coverage_test.cpp` | 1 | It tested a cache of P4's fluid model, which is [deleted](verdict-records.md) |
| `link_shares_test.cpp` | 6 | They bounded that model's interval count and averaging error. Nothing computes intervals now |
| `incast_contention_test.cpp` | 1 | It tested that model's margin. The rule, that other traffic excuses no miss unless it competes, is in `scenarios/runs/incast_contention_test.py` and `IncastTrackerTest` |

## Three tests that had become less strict

| Test | Weakness | Repair |
| --- | --- | --- |
| The report's gray link | It went from 32 to 64 hosts after its seed failed | It has 32 again. That seed loses three packets, which a lossy spine explains too, so confirming the link would be a guess. The test now takes 20 seeds: the link is always the first row, nothing else is confirmed, and the link is confirmed in 14 at least, and whenever 8 packets were lost. Of 100 seeds, 90 confirm it, and the others lose at most 6 |
| The pace judge's traces | Any parity packets of a write explained as many missing packets | The judge finds the block, and solves its rows over GF(2). It refuses a placement that precedes the first instant at which they determine the missing packets |
| The engine's oracle | It took the engine's word that a NIC is idle | Whenever an idle NIC has a deadline, the oracle runs a copy of its endpoint to that time, and allows only probes and the untimed report to the leaf's arbiter. A planted rule that calls every NIC without open writes idle fails it |
