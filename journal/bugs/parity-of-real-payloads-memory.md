# The parity of real payloads took most of a run's memory

Found by `bench/speed/memory_survey.py`.

## Symptom

With `payload = "bytes"` and a large MTU, the memory estimate was 0.57 to 2.3 times the peak.

## Cause

Each parity row in flight, and each accumulator, held one MTU of bytes: up to 8 MiB a NIC. Which writes get rows depends on the order in which they end, which no formula predicted.

## Fix

Rows encode the bytes only for as many receivers as have 64 MiB of rows and accumulators. The others encode each packet's source address, as with synthetic payloads, and a repaired packet has the bytes at the restored address.
Peaks fell from 2,753 to 787 MiB, and from 756 to 163.

Cost: beyond the first 128 NICs, or 8 with the largest MTU, a repair checks the code's rows and its solution, but not the XOR of whole packets. Attached clients and UDP always encode bytes.

## Test

`SlowMemoryEstimateTest.test_parity_of_real_payloads_in_writes_of_one_stripe`, `LastRoundTripTest.ParityRestoresRealPayloadsBeyondTheLimitOfItsMemory`.
