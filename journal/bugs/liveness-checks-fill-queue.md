# Liveness checks filled the queue of a computing peer

Found by an independent test of the unreleased 0.3.0.

## Symptom

4,000 endpoints waited for a root that computed. After 297 s all their receives failed.

## Cause

Each check, two a second, was a write with immediate. At 2,097,152 unpolled completions the root dropped all data.

## Fix

A check is an empty write without an immediate. Only the 1st, 2nd, 4th and so on since the peer's last answer are notifications, which fetch the report of a side that has failed.
A single unanswered notification would not do: the answer to it can be the write that fails.

## Tests

`ProviderProtocolTest.LivenessChecksLeaveFewCompletionsAtThePeer`.
