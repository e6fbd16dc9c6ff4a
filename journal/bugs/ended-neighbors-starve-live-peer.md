# Ended peers made writes to a live one on their host time out

Found by an independent test of [the rule of one refusal](killed-host-detected-late.md), before its release.

## Symptom

Twelve of 16 peers on a host were killed during an outage of 21 s. The writes to the others failed at the timeout of 25 s.

## Cause

After a refusal, an endpoint sent no query to that host's other silent peers for a while. Each ended peer's refusal began another such time.

## Fix

That applies only until a peer has been silent for a quarter of the timeout, or 13 s. The live peers' writes succeed within 0.7 s of the outage's end.

## Tests

`SilenceMonitorTest.LeavesRefusalsToOthersOnlyEarlyInASilence`.
