# A receiver kept the packs of dead senders

Found by an independent test.

## Symptom

4.0 to 4.4 MiB for each sender that was killed under 5% loss, for the life of the endpoint.

## Cause

Only a later delivery from that peer freed them.

## Fix

The receiver checks the ports of a silent sender whose packs it keeps, and frees them if they are closed. It then places no further data of that incarnation, so a wrong conclusion gives a timeout and no gap.

Silence alone is not enough: a paused sender does not count its pause, and would fail. A host without power refuses nothing, so the packs of all senders that have been silent for the timeout are limited to 256 MiB.

## Tests

`PackLimitsTest.SlowReceiverFreesThePacksOfAnEndedSender` and `ReceiverKeepsThePacksOfAPausedSender`. `SilenceMonitorTest.SlowLongestSilentSenderLosesItsPacksAtTheLimit`.
