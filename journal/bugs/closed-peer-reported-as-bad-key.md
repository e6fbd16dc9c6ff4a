# A closed peer was reported as a bad key

Scripts: `provider/closed-peer-reported-as-bad-key`. Found by an independent test of the provider.

## Symptom

On `spray serve`, `fi_write` with a valid key to a closed peer ended with `FI_EACCES`, and the peer did not count as failed.

## Cause

A closed client rejects every key, and the provider took the rejection of an RMA write for the application's mistake.

## Fix

An empty write to the contact key takes the place of the rejected write. If that succeeds, the operation gets the rejection's error; otherwise the channel fails.
The error of a bad write comes a round trip later.

## Tests

`ProviderPeerFailureTest.WriteWithValidKeyFailsThePeer`, which `cli.serve_test` runs on a simulated cluster.
