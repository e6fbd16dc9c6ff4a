# An ACK reported refused packets as placed

Found by an independent test, which compared digests with the earlier build on new scenarios.

## Symptom

After a host's crash with several writes on a connection, counters and digests differed from those before the receiver's speed work. The sender took refused packets for progress. No write succeeded falsely, since only the cumulative sequence completes one. No release had the bug.

## Cause

The ACK of a whole stripe took its arrived members for placed ones. A packet behind a rejected write is refused with no error status, so its stripe counted as whole.

## Fix

Every ACK reads the placed members from the connection's sequence set again.

## Test

`ErrorTest.AckReportsNoPacketBehindARejectedWriteAsPlaced`.
