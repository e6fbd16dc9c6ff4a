# A client that waited for its disk held the served clock

Found by an independent test of 0.4.0.

## Symptom

Beside synchronous file writes, other clients' writes stalled for 4 to 10 s.

## Cause

A thread in state `D` counted as running, and a hold ended only after 1 s of processor time.

## Fix

Time in that state counts towards the same second; the longest stall was then 0.97 s. Counting it as sleep, as the manual said, was rejected: a thread that waits for the
kernel's memory map lock is in that state too, so measurements would depend on the machine's load.

## Test

`ServedTimeTest.SlowAdvancesBesideClientInUninterruptibleWait`.
