# Empty sends without completions had no backpressure

- **Found by** an independent test of the fix in [bug-full-queue-refuses-acknowledgement.md](full-queue-refuses-acknowledgement.md), which caused it.
- **How it showed.** The provider accepted 10 million such sends to a peer that made no call. They took 922 MiB, and 1,723 MiB when they failed.
- **Cause.** They were exempt from the transmit queue's limit.
- **Fix.** They are refused once their peer has 1,048,576 outstanding transmits. The same program takes 103 MiB, and 187 MiB when they fail.
- **Cost.** At that count Open MPI 4.1 can again have an acknowledgement refused, which it does not survive. The limit is therefore 16 times the queue's size.
- **Test.** `ProviderProgressTest.SlowEmptySendsWithoutCompletionHaveBackpressure`.
