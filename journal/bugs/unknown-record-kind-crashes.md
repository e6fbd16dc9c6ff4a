# A record of an unknown kind crashed the provider

Found by an independent test.

## Symptom

SIGSEGV with a later receive. An earlier one succeeded with 4,096 bytes that were never sent.

## Cause

Any kind other than a grant or a read request counted as a message, with an empty payload.

## Fix

Every record and notification is validated before it changes any state: kind, flags, id, size and ring offset; the id and size of a payload or a reply; receipts, credits and ring sizes.
An invalid one fails its channel, which then ignores all that follows, since a later message could take the position of the lost one.

## Tests

`ProviderDefectivePeerTest`. Eight of its nine cases fail on 0.4.0.
