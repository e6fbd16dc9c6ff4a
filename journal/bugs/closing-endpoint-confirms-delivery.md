# A closing endpoint confirmed messages that it discarded

Scripts: `provider/closing-endpoint-confirms-delivery`. Found by an independent test of the provider.

## Symptom

Ten sends with `FI_DELIVERY_COMPLETE` succeeded, and none of their posted receives was filled.

## Cause

`fi_close` dropped the receives, polled for its injected operations, and sent receipts for the messages that this poll took.

## Fix

A closing endpoint sends no receipt and no grant. It revokes at once the regions of every channel that has nothing left to deliver. The others keep theirs:
a rejected write would fail the peer's side, which would then reject the injected messages.

## Tests

`ProviderProgressTest.ClosingEndpointConfirmsNoDelivery`.
