# ServeAddressTest timed out under ThreadSanitizer

Found by `.ci/run` on a fresh clone.

## Symptom

`spray serve` did not exit within 120 s of a SIGTERM sent right after it printed its address. An earlier run had passed.

## Cause

The signal never reached the handler, as in `journal/build-time.md`. With 24 starts at once, ThreadSanitizer's build ignored 5 of 72 first signals and the release build 0 of 600. In all five a second signal gave status 0; after a handled first signal it forces a failure status.

## Fix

The test repeats the signal once, after 30 s, and still requires status 0. Omitting the test from the preset was rejected.

## Test

`network.ServeAddressTest`.
