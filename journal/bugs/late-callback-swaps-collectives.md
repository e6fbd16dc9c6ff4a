# A late callback's collective swapped with the next one

Found by an independent test.

## Symptom

`irecv(...).get_future().then(all_reduce(a)); all_reduce(b)` returned the sum of one rank's `a` and another's `b` in both tensors, if the message was over a second late on one rank.

## Cause

The back end could not tell whether a callback would call a collective or depended on the next one. It waited a second, and then assumed the latter.

## Fix

It inspects the callback, and waits without that timer for each one that can reach a collective. [The design and its cost](../collective-order.md).

## Tests

`CallbackTest` and `ReachabilityTest` in tests/system/torch/check_matching.py.
