# `fi_close` waits for the timeout although the endpoint has sent nothing

Found by an independent test of the provider's fixes.

## Symptom

The sender of an `FI_DELIVERY_COMPLETE` message was killed. The receiver got the message, and its close took the whole `SPRAY_TIMEOUT_MS` of 15 s. 0.2.0 took 0.5 s.

## Cause

The receipt for that message is an unobserved write, and a close waits for those until libspray's verdict.

## Outcome

The behaviour stays, and docs/libfabric.md now states it. A receiver cannot tell a dead sender from one that is cut off for a moment. Without the wait, the latter's send
would fail although its message was delivered. The finder's test, which requires a short close, was therefore not added.
