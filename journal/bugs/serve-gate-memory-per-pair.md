# `spray serve` kept 740 bytes for each pair of clients that had exchanged an immediate

- **Found by** an independent test of [the fix for closed receivers](serve-close-fails-received-write.md), which caused it (`gate-memory-per-pair`).
- **How it showed.** After an all-to-all of 384 endpoints the server had 171 MiB, not 64 MiB, with no write pending.
- **Cause.** The gate kept a source's queue of pending deliveries after its last completion, and an empty `std::deque` has 576 bytes.
- **Fix.** The last completion erases the queue. A missing queue and an empty one had the same effect on completions.
- **Test.** `CompletionGateTest.ReleasesSourceAfterCompletionOfItsLastDelivery`.
