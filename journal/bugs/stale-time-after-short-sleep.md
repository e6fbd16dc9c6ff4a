# `spray_get_time` returned the time from before a short sleep

Found by an independent test of 0.4.0.

## Symptom

After a sleep of 0.5 ms beside other traffic, a write of 12 us read up to 32 us.

## Cause

The library reused a time for 1 ms, although the clock runs once the client has reported that it waits.

## Fix

That report expires the time, and only an event that holds the clock renews it.

## Test

`ServedTimeTest.ReadsNoTimeFromBeforeShortSleep`.
