# A stale worker hid a late fault

Found by an independent test. A regression of [the stop at a fault from another `--join`](moved-worker-brings-other-fault.md), before its release.

## Symptom

A run was lost with a confirmed fault, which one worker had missed. That worker joined the replacement, at a new address, and then it or the coordinator restarted.
The other workers then brought the fault, and the replacement exited with status 0 without it. It should have stopped with status 3.

## Cause

A record from another `--join` without faults was added to no list. The worker stored the replacement's record beside it, and two such records in one state directory count as concurrent runs.
At its next join the lost run was therefore listed as concurrent, and its faults were never checked again.

## Fix

The record lists such runs in `unresolved_keys`, and a neighbor with that entry is no evidence of concurrency, for any coordinator. The same mistake had two more forms:

- A run that looked ended or superseded was added to no list either, although another worker's record can make it current again. It is listed too.
- The joining worker got the record before its new relations were published, so a crash between the two left it without them. They are now published first.

A run that started later is not listed. Its faults never count, and it did run beside this one.

## Tests

`SlowStaleWorkerTest` in tests/system/cli/cluster_run_selection_test.py, and two cases of `RecordSurveyTest`. The order of publication has no test.

## Cost

16 bytes in the record for each such run. If the lost run and its replacement both have confirmed faults, no remedy keeps both, which the message now says. `SlowKnownIssueLateHolderTest` has that case.
