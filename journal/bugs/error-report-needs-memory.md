# Reporting an error needed memory

Found by an independent test.

## Symptom

Under the NCCL plug-in or the provider, a thread's first failed call ended the process with status 127: "cannot allocate memory for thread-local data".

## Cause

glibc allocates the thread-local data of a library from `dlopen` at a thread's first use, which was the report of the failed allocation.

## Fix

libspray's thread-local data has the initial-exec model. That space is scarce, so it holds 92 bytes, and the text is on the heap, with a constant in its place if that allocation fails.

The C++ runtime has the same fault if `dlopen` loads it, as in a C program. libspray cannot change its model, so every call and every library thread uses its exception state first.
A thread whose very first call finds the heap full [needed another fix](first-call-finds-heap-full.md).

## Tests

`ThreadLocalDataTest.NewThreadHasThatOfALibraryFromDlopen`.
