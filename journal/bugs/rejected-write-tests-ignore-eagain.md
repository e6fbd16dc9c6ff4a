# The tests of rejected writes did not handle -FI_EAGAIN

- **Found by** repeating the provider's tests with random delays of single threads.
- **How it showed.** With delays of up to 70 ms, `ProviderTransferTest.PlacesInjectedWritesWithEqualAndChangedSources` failed 16 of 100 runs, and `FailsOnlyRejectedWrites` 2 of 100.
- **Cause.** If the provider's thread handles a rejection between two posts, the next write returns `-FI_EAGAIN`, as [documented](../../docs/libfabric.md). The tests expected 0.
- **Fix.** They post these writes with `FabricNode::retry_post`, as they do their sends. The checks of completions and bytes are unchanged.
- **Result.** Each passed 400 runs with the same delays.
