# One refused port ended the close

Found by an independent test.

## Symptom

A firewall rejected four of a sender's eight ports. 29 of 60 writes that the receiver had polled ended with a timeout.

## Cause

The close took one refusal for the sender's end, after one round on two planes.

## Fix

It uses the same test for closed ports as a silent peer's writes do, and first repeats the ACK on every plane. After fewer refusals it repeats it twice, and goes on while the sender asks.

## Tests

`CloseTest.RepeatsTheAcknowledgementDespiteRefusedPorts`.

## Cost

A close after a sender's exit without a close takes four rounds, 16 ms, in place of one. Beyond loopback it can take about a second.
