# An aborted setup failed the process's next NCCL communicator

- **Found by** an independent test.
- **How it showed.** With interface 10, `ncclRemoteError` among healthy ranks, 4 to 5 s after their start.
- **Cause.** NCCL does not close a connection that is not established. Its setup message failed later, and with it the shared endpoint.
- **Fix.** A control message fails only its own `connect`. Listeners no longer depend on any peer.
- **Test.** `NcclPluginTest.SetupWithAnEndedListenerFailsOnlyThatConnect`.
