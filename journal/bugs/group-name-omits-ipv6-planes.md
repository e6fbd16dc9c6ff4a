# A new PyTorch group hung while two of four IPv6 links worked

Found by an independent test.

## Symptom

With four unrelated IPv6 addresses and the first two links dead, a new group's first collective waited for its timeout.

## Cause

Every group's name was shortened to the 56 bytes of NCCL's handle, which hold only two such addresses.

## Fix

Only the NCCL plug-in shortens it. docs/nccl.md states that limit.

## Tests

`torch.SlowIpv6Test`.
