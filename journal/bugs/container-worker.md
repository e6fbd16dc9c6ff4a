# A worker in a container ignored SIGTERM and its CPU quota

Found by an independent test.

Process 1 of a PID namespace ignores a signal without a handler, so evicting a worker's pod took the whole grace period. As process 1, a worker now exits with status 3 on SIGTERM.
Otherwise it still dies of the signal, by which a coordinator knows to restart a local worker. The test is in `state_directory_test.py`.

With control groups of version 1, only the memory limit was read, so a worker started a thread for each core of its node. `get_usable_core_count` now reads `cpu.cfs_quota_us` too,
also from a hierarchy with several controllers. No test covers that, because it needs such a hierarchy.
