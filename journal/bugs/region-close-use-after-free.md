# fi_close of a region left pointers to freed memory

Scripts: `follow-up/region-close-use-after-free`. Found by a review of the provider, and shown by an independent test.

## Symptom

After `spray serve` had ended, `fi_cq_read` wrote into a block that `fi_close` of a region had freed.

## Cause

Outstanding replies pointed to a counter in the region's node. An exception ended the wait for them, and the node was freed.

## Fix

A posted reply is [a copy](read-of-changing-region.md), and has no reference to the region. A reply that is still to be copied shares the ownership of the region's record, whose range the close empties.

## Tests

`ProviderLostClusterTest.ClosesRegionWithOutstandingReplies`.
