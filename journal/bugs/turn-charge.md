# A small write behind a large one took the other connections' shares

Script: `clients/small-write-starves-peers`. Found by an independent test of the client library.

## Symptom

A NIC sent 64 MiB and then 8 bytes to one peer, and 1 MiB to another. The last took 696 us instead of 46.

## Cause

The scheduler charged each turn the packet size of the connection's latest post: 72 bytes for packets of 4,160.

## Fix

A turn is charged the mean packet size of the writes whose packets it sent. The mean of the whole backlog would be wrong in both directions for a large write among many small ones.
Connections with writes of one size are scheduled as before.

## Test

`SenderShareTest.SmallWriteBehindALargeOneDoesNotChangeTheShares`.
