# The coordinator's output threads exhausted `ulimit -d`

Found by the project's tests, after the search had become parallel.

## Symptom

Under a data limit of 120 MiB, a small lossy run with one worker ended with `std::bad_alloc` after its last step, on a machine with 32 cores. It finished on one core.

## Cause

The faster search for suspects starts a thread for each core even for little evidence. The stacks of those that could start left no room for the heap.

## Fix

The coordinator's output uses one thread for each 256 MiB of the process's limit on its address space or data, up to the usable cores.

## Test

`SlowWorkerMemoryTest.test_run_with_wide_losses_fits_in_120_mebibytes`, unchanged.
