# The served clock ran while a new thread computed

Found by an independent test.

## Symptom

On a loaded machine, 2 to 16% of the round trips that followed `std::thread(compute).join()` read 20 to 48 us instead of 16.

## Cause

The monitor listed the threads once, before it read their states. A thread that started afterwards was missed, and its creator was already waiting.

## Fix

A scan that finds every thread waiting lists them again, and counts a changed list as running.

## Test

`ServedTimeTest.SlowCountsNoComputationInNewThread`. It depends on a race, so it shows the defect only in some runs.
