# A firewall that resets TCP failed a paused peer

Found by an independent test.

## Symptom

Behind a firewall that rejected one UDP port and reset TCP, a write to a paused peer failed after 5 s.

## Cause

One refusal and one reset counted as the peer's end, and the firewall can send both.

## Fix

An [idle connection](../udp-silent-peers.md#the-watch) shows whether a reset is the kernel's. That entry has the cost.

## Tests

`network.SlowResettingFirewallTest`. `SlowKnownIssueRejectedPortTest` has the remaining case, a peer that has sent nothing.
