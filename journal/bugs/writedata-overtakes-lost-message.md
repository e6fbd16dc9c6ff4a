# After a failure, remote data completed past a dropped message

- **Found by** an independent test of the provider, as a lead from the code.
- **How it showed.** A peer posts `fi_writedata`, `fi_send` and `fi_writedata`. The first write is delayed until the receiver's side of the channel has failed. Both writes then completed at the receiver,
  and the receive that was posted for the message between them had no completion.
- **Cause.** A failed side [dropped a late message](send-succeeds-behind-lost-write.md) whose send needs a receipt. A failure revokes none of the application's regions, so later writes still complete.
- **Fix.** Such a message is treated as a late announcement already was. It keeps its position, and the receive that matches it fails with its tag.
- **Rejected.** Dropping the later remote data too: those writes succeed at the sender. Delivering the message: the receive that was posted for it may have failed, and the next one would get its bytes.
- **Test.** `ProviderLossTest.SlowWriteDataDoesNotOvertakeReceiveOfLostMessage`.
