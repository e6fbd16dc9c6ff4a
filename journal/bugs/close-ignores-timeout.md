# `fi_close` discarded a returned send before the timeout

Found by an independent test of the provider's fixes.

## Symptom

With `SPRAY_TIMEOUT_MS=60000`, an outage of 7 s covered `fi_inject` and `fi_close`. Both returned 0, and the receiver got neither the message nor an error.

## Cause

The close waited for a constant 5 s, and ran in a destructor, which could only log the discard.

## Fix

While a write to a peer is outstanding, the close waits for libspray's verdict. A deadline of one timeout would not do: it would also cut off a long payload, and a
simulated cluster has its own clock. The rest of the time counts, for each peer, towards the endpoint's timeout or 5 s, whichever is longer. That bound is for a live peer that
does not poll or match; without it, two closing endpoints could wait for each other. `fi_close` returns the error of an unobserved transmit that fails meanwhile, and frees the endpoint.

In the original case the close now returns 0 after 12.3 s, and the message arrives. The cost: after an inject to a dead peer, the close takes the whole timeout, with the domain's lock held.

## Tests

`ProviderFailureOrderTest.SlowCloseWaitsForTheTimeoutOfTheEndpoint` and `CloseReportsInjectThatTimesOut`, `ProviderProgressTest.SlowCloseReportsSendThatThePeerNeverTakes`.
`ProviderResourceTest.CloseDiscardsOperationsToDeadPeer` required the bug: that the close discard an inject under a timeout of an hour, and return 0. Its inject has moved to the second test above.
