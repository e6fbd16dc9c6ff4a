# A daemon thread in recv aborted a normal exit

Found by an independent test.

## Symptom

A rank whose daemon thread retried `dist.recv` ended with SIGABRT.

## Cause

The exit failed the receive, and the thread then took the interpreter's lock during the finalization, where CPython ends it inside a destructor.

## Fix

Once the exit closes the groups, such a thread's failed wait does not return, as with Gloo.
It does return if the exit still waits for a callback a second later: an independent test hung the first version with a callback that needed that thread's lock.

## Tests

`torch.SlowExitTest.test_daemon_thread_that_receives_does_not_abort_the_exit`.
