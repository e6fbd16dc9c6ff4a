# A send behind a lost write succeeded after its receive had failed

Found by an independent test of the provider's fixes.

## Symptom

An RMA write's packet is lost, the next send's packet is placed, and the sender stops for longer than the timeout. The directed receive fails. When the sender resumes, its send succeeds.
The message is not lost: a later receive gets it.

## Cause

A revocation does not fail a write that is wholly placed, and the write's notification waits for the earlier one. That one goes to the application's region or to the contact region, which a failure does not revoke.

## Fix

- Notifications go to the ring's key while there is a ring. A lost credit or receipt is then rejected after the revocation, and the records behind it are flushed.
- That leaves RMA writes and the writes to the contact key. An eager send behind one of them is tentative. When that write has completed, the sender posts an empty write to the ring.
  Its success shows that the record and all earlier writes were placed before the revocation, so the receiver handles the message before it fails a receive.
- The probe fails if the receiver takes the message and closes. So the receiver sends a receipt too, and the first of the two confirms the send.
- The probe is a notification, so that the receiver's `fi_close` does not wait for a receipt to a sender that has probed and closed.
- A side that has failed its receives delivers no late record that needs a receipt, since its send fails. [It fails the receive that matches it](writedata-overtakes-lost-message.md).
- The release of a ring waits for the probes.

## Options not taken

These were analysed, and none was built.

| Option | Obstacle |
| --- | --- |
| The revocation fails the placed write | The sender may already have its acknowledgement, and the transport cannot withdraw one |
| The receive waits while the ring may hold a record | It never ends if the sender is dead |
| Only a receipt | The send then waits for the receiver's poll |
| No record is posted behind an outstanding write to another region | The message itself waits for a round trip and a poll of the sender, and a stream of writes and sends becomes stop-and-wait |
| Probes, with notifications to the contact key | Each receipt makes the reply behind it tentative, which asks for the next receipt |

## Cost

A tentative send takes up to two more empty writes, and completes up to a round trip later. [So does its receive](received-send-times-out.md).

## Tests

`ProviderLossTest.SlowSendBehindLostWriteFailsWithItsReceive`, the two `SendBehindWrite` tests of `ProviderProgressTest`, and in `ProviderProtocolTest`:
`RevocationOfRingFailsLostNotification`, `SendBehindIrrevocableWriteNeedsProbeOrReceipt` and `CloseWaitsForReceiptOfProbedMessageOnlyUntilTheProbe`.
