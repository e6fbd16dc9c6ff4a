# A forecast charged a restart to a fault that had no part in it

Found by an independent test of 0.4.0.

## Symptom

A slow NIC on another leaf got the restart and 99.4% of the lost time.

## Cause

A failure that no fault causes alone went to the fault that costs most alone.

## Fix

It goes to the latest fault of the failing resource or connection.

## Test

`TimelineTest.RestartBelongsToAFaultOfTheFailingResource`.
