# A receiver buffers unmatched injects without limit (open)

A cost of [the fix for injects that were lost at a close](bug-returned-send-needs-later-call.md). 0.2.0 buffered at most 4 MiB of one peer's payloads.

## Cause

An inject has ended for its application, which may close the endpoint before any match. Its payload must then be at the receiver.

## Options

These were analysed, and none was built.

| Option | Obstacle |
| --- | --- |
| `-FI_EAGAIN` at the limit | It refuses the message that the receiver may be waiting for: a hang |
| A copy waits at the sender, as in 0.2.0 | A close before the match loses it |
| The close pushes those copies through the ring | It loses them if the receiver does not poll for the timeout, and exceeds the limit all the same |

Memory is the smaller harm. An application that needs the bound uses sends with a completion.

## Tests

`KnownIssueProviderMemoryTest.BuffersInjectedMessagesOnlyUpToTheLimit` is an expected failure.
