# `spray serve` admitted half as many clients under a descriptor limit

- **Found by** an independent test of [the second connection](serve-confirmation-behind-upload.md) (`serve-second-connection-halves-clients`). No release has it.
- **How it showed.** With a hard limit of 512 descriptors, the 250th client failed with `connection closed`.
- **Cause.** Each client's confirmation channel took a descriptor, although a client works without it.
- **Fix.** The gateway closes confirmation channels while clients and workers hold over three quarters of the limit.
- **Cost.** A client that has lost its channel has the earlier bug: its exit during an upload can discard a confirmation.
- **Test.** `ReceiverExitTest.ConfirmationChannelsLeaveDescriptorsForClients`.
