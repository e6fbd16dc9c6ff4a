# A close gave up a live sender beside an ended process

Suspected by an independent test, from the code. A unit test reproduces it.

## Symptom

A closing endpoint left without acknowledging a live sender's last write, if an outage had just ended and another process on that sender's host had exited.

## Cause

A refusal of any port of the host counted against all of its silent senders. It was meant to exclude an outage, but can be the first datagram after one.

## Fix

Another peer's refusal counts only if the sender's own liveness port is closed.

## Test

`LivenessPortTest.CloseWaitsForALiveSenderBesideAnEndedProcess`.

## Cost

If that port is filtered, or beyond 64 ended senders in 2 s, a close can wait until they have been silent for 10 s.
