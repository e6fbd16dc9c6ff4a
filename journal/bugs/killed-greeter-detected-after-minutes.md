# Ranks that were killed in their first call were noticed after minutes

Found by an independent test.

## Symptom

With eight ranks a host, the survivors had no error after 70 s, where 13 s are documented.

## Cause

One refusal with a TCP reset sufficed for a peer that had acknowledged data, or had never sent a packet. One that had only sent needed a refusal on every plane, at one a second for its whole host.

## Fix

The exception is gone: the first plane's port stands for a peer that has acknowledged nothing. A firewall that rejects that port and also resets TCP can now fail such a peer while it is paused, like any other.

## Test

`test_one_refusal_is_enough_for_a_peer_that_has_acknowledged_nothing` in tests/system/network.
