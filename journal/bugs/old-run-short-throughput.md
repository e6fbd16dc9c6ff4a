# `--resume` accepted a run of 0.2.0 with a truncated throughput.csv

- **Found by** an independent test of the operator's tools.
- **How it showed.** With `output.writes = false`, a backup from during the run was restored in place. `--resume` reported a finished run with about 400 of 12,001 lines.
- **Cause.** Summaries of 0.1.0 and 0.2.0 have no file sizes, and only the row count of writes.csv was checked.
- **Fix.** The `all` rows must sum to at least `writes.ok_bytes`. The check also applies beside a writes.csv, which stops growing at its row limit. A file in another format, as a spreadsheet saves it, is not judged. The bound held in 150 random runs of 0.2.0 with crashes, pauses, outages and corruption, and holds in the fixtures of both releases. A resume now reads that file once for such a run.
- **Rejected.** Equality would refuse complete runs, since failed writes place bytes too. So a truncation that removes no more than those bytes, or only the last step's per-NIC rows, cannot be detected from these summaries.
- **Tests.** `test_resume_refuses_a_truncated_throughput_file` and `test_resume_accepts_a_complete_throughput_file_in_another_format` in `compatibility_test.py`.

## The last rows

- **Found by** an independent test of that fix: the two truncations that it could not detect were accepted as whole.
- **Fix.** The run's other files give further lower bounds (`released_rows.cpp`). With all NICs watched, their rows sum to the `all` rows. A step without a failed write has placed the scenario's writes to each watched NIC, after its start. writes.csv gives the bytes and times of placements, also of failed writes.
- **Measured** on random finished runs of the real releases, 669 of 0.1.0 and 650 of 0.2.0, 296 of them with failed writes. None is refused. Of the 1,253 that have rows, 843 were accepted without their last row; now 47 are, all with failed writes.
- **Limit.** No file of those releases has the bytes or the last time of a partial placement, nor, without writes.csv, which writes failed. The bounds from the scenario need this release to draw the same writes as those, which the `watched-list` fixtures check.
- **Cost.** A resume of such a run reads writes.csv twice if writes failed, and enumerates the writes to the listed NICs.
- **Test.** `ReleasedThroughputTest`, for both releases. `KnownIssueReleasedLastRowTest` shows the limit, and is expected to fail.

## Partial placements

- **Wrong guess.** The limit above overlooked report.html. It has the placed bytes of the first four steps and the slowest, in total and for the 16 busiest receivers.
- **Fix.** The rows from the last such step must cover those bytes, if the report has the summary's digest and packet counts. A step with failed writes has also placed all of its writes but that many, which detects the loss of a whole last step.
- **Failed attempt.** The report's `last_placement_ns` as a bound refused 23 of 1,248 complete runs: an empty write sets it, and has no row.
- **Measured** on 2,739 random finished runs of both real releases, with more host faults than above and 1 to 8 steps, 888 of them with failed writes. None is refused. Of the 2,586 that have rows, 271 were accepted without their last row; now 57 are.
- **Why the rest has no fix.** Only throughput.csv records the partial placements of a step or a watched NIC that the report omits. They depend on the old release's transport, which this one cannot simulate. Refusing every run that lacks the proof would refuse complete ones, against the promise that stored runs open.
- **Cost.** A resume of such a run with failed writes reads report.html, and throughput.csv a second time.
- **Tests.** `test_partial_placements_that_only_the_report_has` and `test_a_last_step_with_successful_and_failed_writes`. `KnownIssueReleasedLastRowTest` has no report, and stays.
