# The default threads exhausted an address-space limit

Found by an independent test. Under `ulimit -v` of 2 GB, a run of 399 MiB was admitted, removed the earlier results, and ended with "out of memory".

Cause: each of its 32 threads reserved 72 MiB for its stack and its heap, which the estimate of resident memory does not count.

Fix: without `--threads`, a command takes one thread for each 256 MiB of that limit, as the coordinator's output already did. An explicit `--threads` can still exceed the limit.

Test: `SlowAddressSpaceLimitTest.test_default_threads_leave_room_for_the_run`.
