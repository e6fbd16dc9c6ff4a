# A large owner's mirror exhausted its neighbor's memory

Found by an independent test.

## Symptom

With default options and no fault, the kernel killed a worker of 150 MiB whose leaves need 13, beside one with 10 threads and 8 GB. No release had the bug.

## Cause

Only the sender's limit for logs bounded a mirror.

## Fix

The sender counts what its holder has, and stops at half of the holder's limit until a checkpoint frees some. A loss then replays the missing rounds at the barrier.

## Test

`LeafReplayTest.AMirrorStaysWithinHalfOfItsHoldersBuffer`.
