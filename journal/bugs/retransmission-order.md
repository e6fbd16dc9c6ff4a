# An incast's first writes waited for the writes behind them

Script: `transport/incast-first-write-waits`. Found by an independent test of the transport.

## Symptom

512 senders posted 64 KiB and then 2 MB to one receiver, with no fault. The p99 of the first writes was 27 times their fair share.

## Cause

A connection's list of lost stripes put a stripe first only if it preceded the head, and otherwise last. A packet of the first write then waited
behind hundreds of the second's, which are repeated at 1/512 of the line rate.

## Fix

Lost stripes are in `SequenceHeap`, a pairing heap linked through their records. A sorted list would be quadratic in a window of 32,768 one-packet stripes.
The script gives 1.24 to 1.25. `compare.py` meets 124 of 124 targets.

A first write of 4 KiB or less still takes 3 to 11 times its own fair share in the first step on most fabrics, since the large writes' first bursts fill the link. 16 KiB takes 1.9 on the default fabric, and 3.4 at worst.

A wrong guess: the first version of the test gave 2.4 to 3.6, which looked like a second cause. Its two blocks drew different senders from 1,024 NICs.

## Tests

`IncastTest.FirstWriteDoesNotWaitForTheRetransmissionsOfTheSecond` on 15 fabrics, and `SequenceHeapTest`.
