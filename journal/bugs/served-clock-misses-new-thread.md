# The served clock ran while a new thread computed

Found by an independent test.

## Symptom

On a loaded machine, 2 to 16% of the round trips that followed `std::thread(compute).join()` read 20 to 48 us instead of 16.

## Cause

The monitor listed the threads once, before it read their states. A thread that started afterwards was missed, and its creator was already waiting.

## Fix

A scan that finds every thread waiting lists them again, and reads the new ones.

The first fix counted any changed list as running. An independent test stalled the clock with it: beside 100 idle threads and a new one each millisecond, 50 round trips took over 20 s instead of 0.8.

## Test

`ServedTimeTest.SlowCountsNoComputationInNewThread`. It depends on a race, so it shows the defect only in some runs.
