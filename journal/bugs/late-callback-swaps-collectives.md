# A late callback swapped two collectives

Found by an independent test.

## Symptom

With `irecv(...).get_future().then(all_reduce(a)); all_reduce(b)` and a message that was over a second late on one rank, both calls returned wrong sums before the group failed.

## Cause

That rank's `b` passed the callback, and matched the other ranks' `a`. The group failed only when the callback ran.

## Fix

Such a collective [first asks the other ranks](../call-origins.md) from which callback they have called, and when. That entry has the cost, and the case that no back end can detect.

## Tests

`LateCallbackTest` in tests/system/torch/check_matching.py, with the former expected failure unchanged. `KnownIssueCallbackTest` has the remaining case.
