# A thread's first call ended a C program if the heap was full

Found while fixing [a similar bug](error-report-needs-memory.md).

## Symptom

Under the provider, glibc ended the process with status 127: "cannot allocate memory for thread-local data".

## Cause

`dlopen` had loaded the C++ runtime, so a thread's exception state was allocated at its first use.

## Fix

libspray has a TLS descriptor for one of the runtime's variables. The loader then moves all 32 bytes of the runtime's thread-local data to the static space, if it still can.

It cannot if an earlier `dlopen` has loaded the runtime and a thread has used that data, as in Python with another C++ module. An initial-exec reference would then fail libspray's `dlopen`.
A private copy of the runtime in each of the three libraries would cover that case. It was not tried: it would bypass a program's `operator new`.
Nor was a trial `malloc` at each entry point, with an error result if it fails: another thread can take the freed block, and neither a close nor a revocation may fail.

## Tests

`FullHeapTest`, and `KnownIssueFullHeapTest` for the remaining case.
