# An exception on a helper thread terminated the process

Found by an independent test.

## Symptom

`std::terminate` in 9 of 28 runs with 64 kB of heap left.

## Cause

Nothing caught an exception of a task. On the calling thread it left `run_tasks` while the helpers still used the task.

## Fix

`HelperThreads` keeps the first exception of any thread, starts no further task, and throws it when all have ended. It reserves its list before it starts a thread.

## Tests

`HelperThreadsTest.ThrowsTheExceptionOfAnyThreadAfterAllTasks`.
