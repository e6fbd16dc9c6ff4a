# A broadcast with different roots succeeded on every rank

- **Found by** an independent test.
- **How it showed.** `broadcast(t, src=rank)` returned different tensors, and the group stayed usable. So did `scatter`, `reduce` and `gather`.
- **Cause.** Only a receiver compared signatures, and in these calls every rank only sent.
- **Fix.** A collective with a root runs a barrier with its signature in a lane of its own. The first message of every collective goes to the previous rank with one tag, so that any two calls meet. The signature also has the phase's index and the count of phases. A root now waits for every rank; [the cost](../collective-order.md#cost) is up to 0.2 ms.
- **Test.** `GroupTest.NoRankSucceedsIfOneCallsAnotherCollectiveOrRoot`, and `MismatchTest` in check_matching.py.
