# Two polling threads stopped a served cluster

Found by an independent test of 0.4.0.

## Symptom

Two threads blocked in `spray_poll_completions` on one endpoint. After one completion, no write of any client completed.

## Cause

The thread that took the completion asked for a state report before it removed that completion. The request was left to the other blocked thread, which never woke, so the client held the clock for ever.

## Fix

The request follows the removal.

## Test

`ServedTimeTest.AdvancesBesideTwoThreadsThatBlockOnOneEndpoint`.
