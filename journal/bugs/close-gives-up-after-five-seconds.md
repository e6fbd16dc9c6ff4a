# fi_close dropped a send after 5 s

Found by an independent test.

## Symptom

With default settings, a send without a completion was lost and the process exited if the peer posted its receive 8 s later. The documented wait is the timeout, 900 s.

## Cause

The wait was computed from libspray's default timeout. That was deliberate, so that two ends that close with such sends to each other do not wait for 900 s.

## Fix

It is the documented time. A closing end answers a liveness check with a new status, and the wait for such a peer stays 5 s.

## Tests

`ProviderFailurePolicyTest.DefaultTimeoutDependsOnThePolicy` and `SlowCloseDoesNotWaitTheTimeoutForAClosingPeer`.

## Cost

A close waits the whole timeout for a live peer that never receives the message. A peer of 0.4.0 takes the new status for a failure.
