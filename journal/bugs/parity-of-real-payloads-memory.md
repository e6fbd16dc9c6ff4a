# The parity of real payloads took most of a run's memory

Found by `bench/speed/memory_survey.py`.

## Symptom

With `payload = "bytes"` and a large MTU, the memory estimate was 0.57 to 2.3 times the peak.

## Cause

Each parity row in flight, and each accumulator, held one MTU of bytes: up to 8 MiB a NIC. Which writes get rows depends on the order in which they end, which no formula predicted.

## Fix, in part

The workload's source never changes, so a row is computed at its delivery and takes no memory in flight. The same XOR of real bytes runs for every NIC.
One peak fell from 2,753 to 1,834 MiB, and another from 756 to 495. The accumulators remain, and so does their uncertainty.

Tried in c5531fa6 and taken back: rows of addresses for all but the receivers that have 64 MiB of rows and accumulators. Those two peaks were 787 and 163 MiB, and the estimate was 0.9 to 1.5 times the peak in 96% of new runs above 500 MiB.
But repairs on the other NICs no longer checked the XOR of real bytes, which is what that mode is for.

## Test

`LastRoundTripTest.ParityRestoresTheBytesOfCorruptAndLostPackets` covers the rows. `SlowKnownIssueMemoryEstimateTest` has a job that is still estimated too high.
