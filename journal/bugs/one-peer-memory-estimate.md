# The memory estimate omitted the queues of NICs with one peer

Found by the timings of bench/speed, after the estimate had been fitted anew.

## Symptom

A permutation of 131,072 NICs with writes of 16 MiB peaked at 4,654 MiB, and `spray check` predicted 2,662. Runs that do not fit could be admitted. 0.4.0 had predicted 3,994.

## Cause

The new fit counted the queues only for NICs with several peers. Its jobs with one peer were small, and there the packet logs' term of 80 MiB hid the gap: the peak grows by 26 to 35 KB a NIC, and the estimate grew by 19.

## Fix

The queues count for every NIC that sends for a round trip or more. The permutation's estimate is 4.2 GiB; jobs with several peers are unchanged. The [survey](../memory-estimate.md) of other patterns preceded this change.

## Test

`EstimateTest.LongWritesToOnePeerFillTheQueues`.
