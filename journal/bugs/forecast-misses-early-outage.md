# A forecast missed an outage before a later write

Found by an independent test of 0.4.0.

## Symptom

It gave 3.4 restarts and 0.76% where all 27 outages fail the job, and 6.47% is lost.

## Cause

The test for a fatal outage returned early unless the resource's last busy period was delayed.

## Fix

Each outage is tested against the first busy period that it can reach. The case gives 27 and 6.47%.

## Test

`TimelineTest.OutageFailsAnyBusyPeriodThatItCovers`.
