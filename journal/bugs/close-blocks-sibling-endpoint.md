# `fi_close` stopped the other endpoints of its domain

Found by an independent test of the provider's fixes.

## Symptom

Two processes each posted a receive on one endpoint, sent 200 KB from another of the same domain, and closed the sending one. With no fault, both closes returned
`-FI_ETIMEDOUT` after 5 s, and neither message arrived.

## Cause

The close holds the domain's lock while it waits, and polled only its own endpoint. The progress thread waited for that lock, so no grant left the other endpoint.

## Fix

The wait also polls the domain's other endpoints. They can share a completion queue with the closing one, so the close now removes only the entries of its own polls,
where it used to cut the queue back to its first length. Releasing the lock between polls was rejected: another thread could then reach a half-closed endpoint.

The close of a region had [the same mistake](region-close-blocks-sibling-endpoint.md). The cost remains that other threads' calls on the domain wait for a close.

## Tests

`ProviderProgressTest.CloseAdvancesOtherEndpointsOfItsDomain`. The original case passes. An independent test of over 500 closes, with shared completion queues, found no lost or duplicated entry.
