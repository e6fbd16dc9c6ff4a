# Sweeps crashed in `malloc_trim` under AddressSanitizer

Found by the project's tests, after the peak memory of a step's end had been lowered.

## Symptom

Two sweep tests crashed in one run of the suite, and had passed in an earlier one: a SEGV in `mtrim`, and an assertion about an arena's attached threads.

## Cause

The engine trims the heap before the last step's end. A sanitizer replaces the allocator, so the C library's is uninitialized until that call, and the threads of a sweep initialized it at once. A release build initializes it with its first allocation, before any thread starts.

## Fix

Sanitizer builds omit the call, which has no heap to trim there.

## Test

`SweepTest.test_user_text_is_not_a_formula` and `SetupLossTest`, under AddressSanitizer.
