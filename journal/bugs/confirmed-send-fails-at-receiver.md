# A send succeeded and its receive failed

Scripts: `provider/rollback-fails-confirmed-message`, `provider/confirmed-rendezvous-fails-at-receiver`. Found by an independent test of the provider, and by `checker.libfabric_serve.Slow` under load.

## Symptom

After a rollback or a pause, rendezvous sends succeeded while their receives ended with an error. A later test showed it for eager messages:
300 sends succeeded, and 45 of their 300 directed receives failed. A failed wildcard receive did not tell which message it had matched.

## Cause

A channel failed its receives as soon as one poll of 256 completions showed a failure. The completions of placed and acknowledged messages were still in libspray's queue.

## Fix

[The receipt](../peer-failure.md#a-successful-send-that-was-never-received) had already made a rendezvous fail at both ends. A failure now has one order:

1. Revoke the ring, the granted buffers and those of reads.
2. Handle completions until libspray's queue is empty, with no flush in between. RMA writes have no flow control, so the count is bounded by the queue's capacity.
3. Fail what still waits. The error entry of a matched receive has the message's tag.

A placed record can still wait behind a missing earlier write, which a paused peer supplies after step 3. Its send then succeeded: [a further bug](send-succeeds-behind-lost-write.md).
A receipt for every eager message would close that case too, but would make each send wait for the receiver's poll.

## Tests

`ProviderFailureOrderTest.FillsDirectedReceiveWithMessageThatWasConfirmed`, `ProviderPeerFailureTest.FailedReceiveHasTheTagOfItsMessage`, `ProviderProtocolTest.FailsRendezvousWhosePlacedPayloadIsNeverReceived`.
The last one replaces a test that held a grant and a receipt back by not polling, which the provider's thread now does; it drives the sender's part directly.
