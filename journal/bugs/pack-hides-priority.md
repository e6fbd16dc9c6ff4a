# A write behind a pack gave its connection no priority

Found by an independent test.

## Symptom

A high-priority write that overlapped an outstanding packed one took 1.00 of the other peer's time, for 0.56.

## Cause

`PostQueue` held the write, so the transport did not see its flag.

## Fix

While any write with high priority waits, the newest one in the transport has that priority. The ratio is 0.58.

## Tests

`PackLimitsTest.WaitingWriteGivesItsPriorityToTheConnection`.
