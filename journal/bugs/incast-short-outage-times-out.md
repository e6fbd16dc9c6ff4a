# In an incast, an outage of 4 s failed writes whose timeout is 5 s

Found by an independent test.

## Symptom

Of 64 senders behind a slow port, 3 to 12 timed out in each run.

## Cause

The silence counted from the peer's last answer, and so included up to 1.25 s in which flow control had let the sender ask nothing.

## Fix

A first query after more than a sixteenth of the timeout starts the silence. One further interval is allowed, since that query often meets the full queue. None of 64 senders failed, in six runs.

Three attempts in the driver, which restarted the timeout at the first requests after a pause, left 2 to 14 failures a run. A trace showed why: there is a query for each stripe,
an answer need not come with a pause, and a timer keeps the backoff with which it was set after an ACK has cleared it.

## Tests

`WaitingSenderTest.DeferredQueriesDoNotShortenTheTimeout`.

## Cost

A paused sender notices its receiver's death up to half of the timeout later, by at most 2.5 s.
