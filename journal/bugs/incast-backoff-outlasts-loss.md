# A sender in an incast slept for up to 225 s

Found by an independent test.

## Symptom

After 4 s of 50% loss, an MPI gather of 32 ranks ended 7 to 19 s later; after 10 s of it, 80 and 216 s later.

## Cause

A paused sender whose packets are lost defers its queries by up to a quarter of the timeout, and the provider's timeout is 900 s.

## Fix

That backoff, and the age up to which a peer's answer suppresses a route search, are bounded by their values at the default timeout of 5 s. The job ends 1.7 to 1.8 s after the loss, in three runs.

## Tests

`WindowLimiterTest.BackoffOfPausesDoesNotGrowWithTheTimeout`.
