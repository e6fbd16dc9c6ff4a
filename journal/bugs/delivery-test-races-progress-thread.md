# The tests of FI_DELIVERY_COMPLETE raced with the progress thread

- **Found by** reading the tests, and confirmed with random delays of single threads.
- **How it showed.** `ProviderCompletionTest.DeliveryCompleteSendHasFilledPostedBuffer` and `DeliveryCompleteIsInheritedFromEndpoint` failed 1 of 16 runs with delays of up to 60 ms, and 3 of 15 with 150 ms.
- **Cause.** They expected no completion of the send while the receiver did not poll. But the provider's thread serves a posted receive after 20 ms or more, and the completion is then correct.
- **Fix.** If the send completes before the later write, the buffer must hold the message without a poll of the receiver. A provider that completed the send on transmission fails that check.
- **Result.** No failure in 538 runs with delays of up to 60 ms.
