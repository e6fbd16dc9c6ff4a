# ServeAddressTest timed out under ThreadSanitizer

Found by `.ci/run` on a fresh clone.

## Symptom

`spray serve` did not exit within 120 s of a SIGTERM sent right after it printed its address. An earlier run had passed.

## Cause

The signal never reached the handler, as in `journal/build-time.md`. With 24 starts at once, ThreadSanitizer's build ignored 5 of 72 first signals and the release build 0 of 600. In all five a second signal gave status 0; after a handled first signal it forces a failure status.

## Fix

The test first waits for an answer to `spray status`, so the program has blocked once. With 10 starts at once, 3 of 120 signals were lost without that and 0 of 120 with it. `test_run_does_not_resume_a_served_directory` does the same, and runs under ThreadSanitizer again. The first fix repeated the signal, which would have hidden an ignored one.

## Test

`network.ServeAddressTest`.
