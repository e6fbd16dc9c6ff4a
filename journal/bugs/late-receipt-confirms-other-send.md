# A late receipt confirmed the wrong send

Found by an independent test of the unreleased 0.3.0.

## Symptom

A send of 1 MiB with `FI_MATCH_COMPLETE` succeeded, and no byte of it had arrived.

## Cause

Receipts are counted, not numbered. A failure ended the sends without one, but kept a send whose write was outstanding, and that took the next receipt.

## Fix

Receipts count only until the sends have been failed. All that had arrived by then are drained first.

The finder's script no longer reaches its fault: the provider's thread answers the grant at once, and the receive succeeds in an earlier step, which the script reports as its own error.

## Tests

`ProviderProtocolTest.LateReceiptOfFailedSendConfirmsNoOther` forces the order.
