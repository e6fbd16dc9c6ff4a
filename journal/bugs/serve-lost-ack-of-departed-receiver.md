# `spray serve`: a polled write timed out if its acknowledgement was lost and its receiver left

- **Found by** independent tests of the fixes for [an exit](serve-exit-drops-confirmation.md) and [a close](serve-close-fails-received-write.md).
- **Cause.** The NIC of a client that has exited answers no retransmission, and its next client rejects one. The sender's NIC then reported a failure, although the gateway had the receiver's confirmation.
- **Fix.** Once the receiver has left, a confirmed delivery turns the failure of that write, and of the earlier ones of its incarnation, into a success.
  The sender's NIC still flushes the following writes, so the gateway reports the first of them as the error. A crash of the sender's host completes writes in any order, and stays a failure.
- **Cost.** Such a success arrives only after the transport's timeout.
- **Checked** against false successes: 712 receivers were killed or closed under 20% loss in three planes, and each of 11,046 successes had its bytes in the dead process's shared memory.
- **Tests.** `ReceiverExitTest.WriteWithLostAckSucceeds` and `WriteWithLostAckSucceedsAfterNicReuse`; `GatewayTest.OnlyConfirmedDeliveriesSucceedAfterTimeoutOfClosedReceiver`, `FirstFlushAfterHiddenFailureBecomesError` and `CrashOfSenderFailsConfirmedDelivery`.
