# PyTorch's ranks noticed a killed host after up to 26 s

Found by an independent test.

## Symptom

Eight ranks with four threads each took up to 17 s with one group, and 26 s with three. 13 s are documented.

## Cause

A failing rank repeated its report to the killed peers for a second or two, and so [took the refusals](../udp-silent-peers.md#ranks-with-several-endpoints) that the other ranks needed.

## Fix

During an abort, a closed liveness port fails the writes to a silent peer at once, and a report that has failed is not repeated. One group now takes 8 to 10 s. The evidence on which a peer fails a healthy group is unchanged.

More than eight groups on a host need [the watch](../udp-silent-peers.md#the-watch), which replaces their refusals.

## Tests

`LivenessPortTest.AbortFailsTheWritesToAnEndedPeerAtOnce` and `AbortTest.DoesNotRepeatTheReportToAnEndedPeer`. `torch.SlowKilledGroupsTest` has 24 groups.

## Cost

Behind a firewall that resets TCP, the report to an idle peer may not be retransmitted. If it is lost, that peer learns of the abort from the closed ports, 5 s later.
