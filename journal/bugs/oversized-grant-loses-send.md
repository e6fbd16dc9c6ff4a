# An oversized grant left a send without a completion

Found by an independent test.

## Symptom

A grant one byte larger than its message: the send never ended.

## Cause

The send was removed from its table before the check that throws.

## Fix

A grant is validated when it arrives, [like every record](unknown-record-kind-crashes.md).

## Tests

`ProviderDefectivePeerTest.OversizedGrantFailsTheSend`.
