# A killed host was noticed after minutes

Found by an independent test.

## Symptom

PyTorch ranks failed after 20 to 263 s and NCCL ranks after 44 s to over 90 s, for a documented 13 s.

## Cause

Each endpoint needed eight refusals for each peer. Linux sends a host one a second, and all its endpoints share them.

## Fix

Beyond loopback, [one refusal is enough](../udp-silent-peers.md#many-endpoints-on-a-host), from the port that took the latest acknowledged data. An endpoint that has one leaves the next ones to others.

## Tests

`network.SlowEndedPeerTest`.

## Cost

A peer that was stopped for 5 s failed if a firewall meanwhile rejected that one port, which [needed another fix](one-refusal-fails-paused-peer.md). A silent peer on the same host as an ended one gets no query for up to a quarter of the timeout, at most 13 s.
