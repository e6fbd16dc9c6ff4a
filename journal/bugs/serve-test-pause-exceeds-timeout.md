# A test paused its clients for longer than their timeout

Found by the full test suite.

## Symptom

`ServeTest.test_all_reduce_survives_injected_plane_failure` failed once under AddressSanitizer, at a load of about 100 on 32 cores: the cluster reported its clients as crashed.

## Cause

The test pauses the clients while it runs `spray inject` and `spray status`. Those took 7 s, and a client that is silent for 6 s is lost, as documented.

## Fix

The test's cluster has a `--worker-timeout` of 200 s. Its workload and assertions are the same; other tests cover that timeout.

## Test

The same test.
