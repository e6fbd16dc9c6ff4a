# Small injects starved a larger one at the buffer limit

Found by an independent test of the clients' fixes (`v2-clients-small-injects-starve-large`). It came with [the limit on injects](injects-exceed-buffer-limit.md), and was never released.

## How it showed

An MPI rank sent 6 MiB in messages of 4 KiB that its peer received later. A second thread sent 4 bytes every 10 ms, which the peer received at once. The data stopped at message 974 of 1,536, for good.

## Cause

The space below the limit fitted the small inject, but not the large one. The credit for each small one answered the large one's request. That reset both the receiver's 100 ms and the sender's 5 s,
so the limit was never extended.

## Fix

An inject of any size needs the space of the largest. Small ones are then refused too, no credit comes, and the receiver detects the stall.
The script finishes in 0.12 to 0.14 s (three runs). The cost: small injects are refused up to 8 KiB before the limit of 4 MiB.

## Test

`ProviderBufferWindowTest.SmallInjectsDoNotStarveRefusedInject`.
