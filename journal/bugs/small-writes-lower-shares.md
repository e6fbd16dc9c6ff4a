# Small writes to one peer lowered a sender's shares at all others

Found by an independent test of the transport. Release 0.2.0 does not have it.

## Symptom

One NIC of a healthy all-to-all also posted 64 bytes every 20 us. The step's slowdown was 1.29 to 1.32 instead of 1.01.

## Cause

The size that a connection advertises rises for 64 round trips after its NIC's latest post, and every post restarted that.

## Fix

A post lowers the age only by its share of the NIC's backlog. The slowdown is 1.007 to 1.008.

## Test

`LoadSharingTest.SmallWritesToAnotherPeerDoNotLowerASendersShares`.
