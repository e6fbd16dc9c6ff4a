# A send behind a lost write succeeds after its receive has failed (open)

Found by an independent test of the provider's fixes.

## Symptom

An RMA write's packet is lost, the next send's packet is placed, and the sender stops for longer than the timeout. The directed receive fails. When the sender resumes, its send succeeds.
The message is not lost: a later receive gets it.

## Cause

A revocation does not fail a write that is wholly placed, and the write's notification waits for the earlier one. That one goes to the application's region or to the contact region, which a failure does not revoke.

## Options

These were analysed, and none was built.

| Option | Obstacle |
| --- | --- |
| The revocation fails the placed write | The sender may already have its acknowledgement, and the transport cannot withdraw one |
| The receive waits while the ring may hold a record | It never ends if the sender is dead |
| A receipt for such a send | The send then waits for the receiver's poll |
| An empty write to the ring confirms such a send | It fails when the receiver takes the message and closes, so a fault-free job would get an error. It would have to race with a receipt |
| No record is posted behind an outstanding write to another region | A round trip, and a poll of the sender, before each send that follows a write, a credit or a receipt |

The last two are the ones to try.

## Tests

`KnownIssueProviderLossTest.SlowSendBehindLostWriteFailsWithItsReceive` is an expected failure.
