# One thread's refused batch gave another a false `QUEUE_FULL`

- **Found by** a review of libspray, as a lead.
- **Cause.** `spray_post_writes` added a batch to the outstanding count before it checked the limit, and subtracted it afterwards.
- **Fix.** It adds only a batch that fits, with a compare-and-swap.
- **Test.** `ContractTest.ARefusedBatchFillsNoOtherThreadsQueue`.
