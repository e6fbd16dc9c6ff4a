# A process aborted if getrandom failed after a first success

Suspected by an independent test, and reproduced with `strace -e inject`.

## Symptom

After a seccomp filter began to forbid `getrandom`, the next endpoint, region or cluster connection aborted the process.

## Cause

libsodium chooses its source once, and has no error result for a later failure.

## Fix

One function draws every secret, for libsodium too. It reads /dev/urandom whenever `getrandom` fails, and throws if that fails as well.

## Tests

`ForbiddenGetrandomTest`.
