# One-packet writes ignored their grant

Script: `transport/incast-pacer-credit`. Found by an independent test of the transport.

## Symptom

In the second step of a 512-to-1 incast of 4 KiB writes, connections placed nothing for 2.4 to 2.8 ms, and 2.1 million retransmissions repeated 0.26 million packets.

## Cause

`GrantPacer` keeps unused credit as a send time in the past, and counts a wait beyond one round trip 1.5 times. Each stripe applied that bonus to the carried credit again.
For a stripe of one or two packets the bonus exceeded the cost, so the credit never ran out.

## Fix

Unused credit is converted back with the inverse of the bonus. Time thus earns it once, and the pacer needs no new state. Removing the bonus was not tried: it keeps
the turns of an all-to-all whole. The script's longest stall is 113 us, with 0.12 million retransmissions.

## Test

`ShortWriteIncastTest.OnePacketWritesKeepToTheirGrantsInALaterStep`.
