# Real payloads took up to 93 times the memory estimate

Found by an independent test of 0.4.0.

## Symptom

With `payload = "bytes"`, the peak was 5 times the estimate at `mtu = 9000`, and 93 times at 65536.

## Cause

The placement check kept the bytes of each incomplete page of two packets. By 44 drawn scenarios that was 0 to 1.7 pages for each connection, depending on the reordering, which no formula predicts.
The estimate also lacked the bytes of parity packets and their decoders.

## Fix

The check compares each packet with the source as it is placed, and keeps only the ranges of incomplete pages. It finds the same defects. A wrong byte is reported when its page is full, as before, so that the more exact message of a duplicate comes first.
The peak at `mtu = 9000` fell to 498 MiB, for an estimate of 496; one case at 65536 fell from 6,941 to 125 MiB. The estimate counts 0.15 packets of owned bytes for each packet of a NIC that interleaves long writes.

## Test

`SlowMemoryEstimateTest.test_real_payloads_with_a_large_mtu`, `PagedBufferTest`.
