# Successful sends vanished after fi_av_remove

Scripts: `provider/removed-peer-loses-confirmed-sends`. Found by an independent test of the provider.

## Symptom

1,000 sends succeeded and 255 arrived, with no error at either end. A review also found that `fi_av_remove` acted on endpoints of other address vectors.

## Cause

The recall of the ring timed out, and the ring was freed while the completions of its records were still queued.

## Fix

The ring is revoked, and [the queue is drained](confirmed-send-fails-at-receiver.md). The suggested fix ended there, but an empty queue proves nothing: a placed record
is acknowledged and notified only once all earlier writes are, which can be any time later. Keeping every such ring would cost up to 512 KiB for each dead peer.

Each record now carries its offset in the ring's stream, starting from the random key. A revoked ring is freed only if neither possible position of the next record has the
expected value. Stale bytes that match by chance only keep the ring. The header still has 48 bytes.

A removal concerns only the endpoints that are bound to that address vector.

## Tests

`ProviderFailureOrderTest.ReceivesEverySuccessfulSendOfRemovedPeer`, `ProviderProtocolTest.RingTellsAnUnconsumedRecordFromStaleBytes`,
`ProviderPeerFailureTest.RemovalFromAnotherAddressVectorLeavesTheFailure`.
