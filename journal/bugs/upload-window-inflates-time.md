# The upload window made served writes slower than the fabric

Found by an independent test of 0.4.0.

## Symptom

16 writes of 16 MiB between pods 10 km apart read 6,144 us, where `spray run` gives 2,936.

## Cause

The window of 16 MiB included the oldest write and did not depend on the fabric, so the NIC idled until a completion had returned.

## Fix

The window counts the bytes behind the oldest write, and is at least twice the bandwidth-delay product. The case reads 2,936 us.
An independent test of that fix showed 1.86 times the time beside a `delay` fault, so the product now includes the scenario's delay faults and `[hardware]`. An injected delay [needed another fix](upload-window-misses-injected-delay.md).
Cost: the workers hold one more unstaged write for each pair of clients. The attach protocol has version 6.

## Test

`ServedTimeTest.SlowManyWritesTakeTheTimeOfOneOverLongLinks` and `SlowManyWritesTakeTheFabricsTimeBesideADelayFault`.
