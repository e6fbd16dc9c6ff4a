# An unknown client failed a server's receives for ever

Found by an independent test of the provider's fixes. 0.2.0 did not have it.

## Symptom

An outage covered a client's first send. Every later receive from any source that found no message failed at the server, which had no address for `fi_av_remove`.

## Cause

The report of a lost transmit made its sender a failed source until its removal, whether or not the application knew that peer.

## Fix

A peer that no operation of the endpoint has named fails the receives from any source once: those that wait, or else the next receive or peek.
Ignoring its report would bring back [a hang](mpi-hangs-after-peer-failure.md) of ranks that have only received from it. A search of the address vector cannot decide it either:
the greeting that identifies the peer may be lost with the send.

## Tests

`ProviderFailureOrderTest.UnnamedPeerFailsReceivesFromAnySourceOnce`.
