# With real payloads, an admitted run exhausted all its workers

Found by an independent test.

## Symptom

A job that one process finishes in 176 MiB took 880 MiB on each of three workers. Four of 350 MiB were admitted, and killed.

## Cause

Within a process a packet refers to the shared source bytes, but its serialization copied them: into the batches, parcels, socket queues, logs and images. The planner counted the single process's size.

## Fix

Every process has the same source bytes, so a packet's offset and size are serialized instead. Parity and the payloads of served clients are still copied. To count the copies in the estimate would have refused jobs that need no such memory.

## Test

`PayloadBytesTest.OnlyBytesOutsideTheSourceAreSerialized`.
