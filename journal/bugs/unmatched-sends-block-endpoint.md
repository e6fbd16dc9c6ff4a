# 65,536 unmatched sends blocked an endpoint

Scripts: `provider/unmatched-sends-block-endpoint`. Found by an independent test of the provider.

## Symptom

`MPI_Isend` spun for ever at about 66,000 unmatched messages, and `MPI_Irecv` at as many receives.

## Cause

Both counted towards a limit, and the refused operation was the one that would have led to their matches.

## Fix

Announced sends and posted receives have no limit. The limit of 65,536 remains for the other transmits, which end without a match.

## Tests

`ProviderProgressTest.UnmatchedOperationsBeyondTheQueueSizeBlockNoOther`.
