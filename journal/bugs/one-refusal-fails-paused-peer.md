# One refused port failed a paused peer

A known cost of [the rule of one refusal](killed-host-detected-late.md), before its release. 0.4.0 required every port to refuse.

## Symptom

A peer was stopped, and a firewall began to reject the port that had taken its data last. Its writes failed after a fifth of the timeout.

## Cause

That refusal was the only evidence of the peer's end.

## Fix

One refusal counts only together with a TCP reset from the peer's [liveness port](../udp-silent-peers.md#the-liveness-port). Otherwise every port must refuse.

## Tests

`network.SlowRejectedPortTest`. A firewall that also forges that reset needed [another fix](resetting-firewall-fails-paused-peer.md).

## Cost

An endpoint beyond loopback has a listening TCP socket for each address. Behind a firewall that filters it, many ranks notice a killed host as late as in 0.4.0. The driver can wait 2 ms for each probe.
