# Many readers stopped a target for good

Scripts: `provider/read-replies-wedge-target`. Found by an independent test of the provider.

## Symptom

Of 1,300,000 reads from 100 endpoints, 1,037,590 completed, and the target took no further completion.

## Cause

The replies exceeded libspray's 1,048,576 writes. The flush before each poll then threw, so the queue never emptied.

## Fix

The provider counts its outstanding writes, posts as many as fit, and keeps the others for a later flush. One peer's outstanding replies take at most 4 MiB.

## Tests

`ProviderReadReplyTest.SlowTargetAnswersMoreReadsThanItsWriteQueueHolds`. Its first version hung now and then by its own fault: it trusted the documented header of 40 bytes,
which has 48, so its requests exceeded the ring.
