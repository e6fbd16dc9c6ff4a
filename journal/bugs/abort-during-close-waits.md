# An abort waited for a close that had begun

Found while fixing [the abort in a one-way outage](nccl-abort-blocks-on-one-way-cut.md).

## Symptom

While only a rank's outgoing packets were lost, an abort of a PyTorch group whose destruction had begun waited for the whole timeout.

## Cause

Only the group's first stop request counted, and nothing could reach an endpoint during its close.

## Fix

An abort sets a flag of each of the group's endpoints, which the close reads at least every 0.1 s.

## Tests

`OneWayOutageTest.SlowAbortEndsACloseThatHasBegun`.
