# A small send waited for a receiver that had posted its receive

Found by an independent test of the provider's fixes.

## Symptom

With no fault, a 4-byte `MPI_Send` never returned while its receiver, after `MPI_Irecv`, waited in `MPI_Comm_disconnect`.

## Cause

Only a poll of the receiver offers a ring and returns credit. [The provider's thread](returned-send-needs-later-call.md) polled for transmits alone.

## Fix

The thread also polls while a receive is posted, or waits for its payload. A backlog of copied injects at the sender was the other option; it would have left large sends, and more to lose at a close.

The costs: the thread wakes up to twice a second while an idle receive is posted, and a directed receive now detects a peer's timeout while its application computes.

## Tests

`ProviderProgressTest.PostedReceivesNeedNoLaterCall` and `ReceiveOfAnnouncedMessageNeedsNoLaterCall`. Three tests relied on a posted receive without progress.
`FillsDirectedReceiveWithMessageThatWasConfirmed` and `DeliversConfirmedMessageBehindAnnouncement` now post their receives after the fault, and before the poll that reveals it.
`FailsRendezvousWhosePlacedPayloadIsNeverReceived` drives the sender's part directly.
