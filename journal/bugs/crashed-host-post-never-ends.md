# A post on a crashed host waited for an unrelated client

Found by an independent test of 0.4.0.

## Symptom

The post had no completion while another client computed or was stopped.

## Cause

It causes no event, so no report told the gateway of an open write, and the gateway granted no idle time.

## Fix

Rank 0 also reports when the existence of an open write differs from the last report, at most once a millisecond.

## Test

`ServedTimeTest.FailsPostOnCrashedHostBesideStoppedClient`.
