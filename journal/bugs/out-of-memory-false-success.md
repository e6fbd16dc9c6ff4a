# A UDP write succeeded without its bytes after a failed allocation

Found by an independent test.

## Symptom

Under `ulimit -v`, a healthy sender got `SPRAY_WRITE_OK` in 12 of 94 runs although the region lacked the bytes.

## Cause

The transport records a packet before the driver copies it, and both allocate in between. An exception on the application's thread did not fail the endpoint, so the progress thread or the close acknowledged the packet.

## Fix

The driver has a [terminal state](../terminal-states.md). A parallel round also calls its handler no more once that has thrown.

## Tests

`AllocationFailureTest.KeepsEveryPromise/ApiUdp`, whose full form shows it on 0.4.0.
