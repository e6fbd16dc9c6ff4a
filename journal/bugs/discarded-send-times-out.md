# A discarded message's send failed if the receiver then closed

- **Found by** an independent test of the provider's fixes (`discarded-send-times-out`). 0.2.0 has it too.
- **How it showed.** A receiver discarded a message of 1 MiB with `FI_DISCARD`, read the completion and called `fi_close`. The send ended with `FI_ETIMEDOUT` in 12 of 12 runs on each back end.
- **Cause.** The discard completed at once, but its send still needs a grant, an empty payload and a receipt. [The fix for receives](received-send-times-out.md) had left out this path.
- **Fix.** A discard completes as a receive does: in the peer's order, and after its receipt is acknowledged. If the channel fails meanwhile, it succeeds.
- **Cost.** The discard of a rendezvous completes two round trips later, and after the timeout if the sender dies just then.
- **Tests.** In `ProviderTaggedTest`: the two `SendSucceedsIfReceiverClosesAfter` tests, and `DiscardSucceedsIfSenderHasClosed`.
