# The served clock ran during a handoff between two threads

Found by an independent test of 0.4.0.

## Symptom

39 of 6,000 round trips of 20 us read up to 96 us.

## Cause

A scan reads one thread at a time. It could see a worker before its wake-up, and the waking thread after it had blocked again.

## Fix

A process with several threads waits only if two consecutive passes say so: 0 of 3,000 round trips. Repeating a scan until no thread changes was rejected, since short timed waits would then hold the clock.
The scan also lists the threads with `readdir`, because `directory_iterator` terminates the process when an allocation fails.

## Test

`ServedTimeTest.SlowCountsNoComputationAfterHandoff`. It depends on a race, so it shows the defect only in some runs.
