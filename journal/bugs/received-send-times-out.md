# A received send failed if its receiver exited without `fi_close`

Found by an independent test of the clients' fixes (`v2-clients-received-send-times-out`). It was a cost of [the fix for sends behind lost writes](send-succeeds-behind-lost-write.md).

## How it showed

On `spray serve`, a program posts `fi_write` and then `fi_tsend`. The receiver gets the message and calls `exit(0)`. The send ended with `FI_ETIMEDOUT` in 5 of 30 runs, and in none
without the write or on 0.2.0. It was not seen on UDP, or with `fi_close`. No data was lost.

The report blamed only sends behind writes. The regression test showed the same for a rendezvous, in 2 of 20 runs.

## Cause

Such a send needs a receipt. The receiver posted it and reported the receive at once, so the exit could discard the receipt.

## Fix

A receive whose send needs a receipt completes when that receipt is acknowledged. The sender's probe also completes it, since that sender may close next.
So does a failure of the channel, with a success, because the receipt may have arrived.

| Option, not built | Obstacle |
| --- | --- |
| An exit handler waits for the receipts | It misses `_exit` and signals, and needs the domain's lock in any state |
| `spray serve` sends a dead client's last writes | They may not have left the process, and a lost one needs its retransmission |

A partition or a lost acknowledgement can still fail a send that was received. No protocol excludes that.

## Cost

The receive of a rendezvous, of a send behind a write and of one with `FI_DELIVERY_COMPLETE` completes a round trip later, and after the receiver's earlier writes to that peer.
If the sender dies just then, it completes after the timeout. One way in `fi_pingpong` on loopback, three alternating runs on a loaded machine:

| Size | Before, us | After, us |
| --- | --- | --- |
| 64 B | 14, 13, 17 | 15, 17, 14 |
| 256 KiB | 179, 172, 208 | 159, 187, 221 |
| 1 MiB | 507, 587, 421 | 550, 463, 561 |

## Tests

`ProviderReceiptTest` has the orders of events, and three of its four tests fail without the fix. `ProviderReceiverExitTest` has two processes: 18 of 360 runs failed without the fix, and 0 of 600 with it.
They replace `KnownIssueProviderProtocolTest`, which had only a sender and required a success without any receipt or probe. That would be a false success if the receive had failed.
