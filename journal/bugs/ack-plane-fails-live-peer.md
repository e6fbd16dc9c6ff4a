# A paused peer behind a rejecting firewall was taken for ended

Found by an independent test of [the rule of one refusal](killed-host-detected-late.md), before its release.

## Symptom

A firewall rejected seven planes, and the eighth was down in the reverse direction. A write to a receiver that paused for 3.5 s failed after 1.2 to 1.8 s.

## Cause

The port to check was that of the plane on which an ACK had arrived, which need not have carried its data.

## Fix

It is the plane on which the acknowledged stripe was sent. That alone did not pass: the repaired writes had completed without such an ACK, and the first plane was the default.
A peer that has answered, but has no such plane, must therefore refuse on every port.

## Tests

`network.SlowEndedPeerTest`, its paused peer.
