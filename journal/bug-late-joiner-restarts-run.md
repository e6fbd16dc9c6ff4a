# A late joiner could not reach the local workers

Found by an independent test of the cluster (`cluster/late-joiner-restarts-run`): with `--listen 0.0.0.0:7000 --workers 1`, a worker that joined
from another machine stalled the run for 21 s, and sent it back to time 0.

**Cause.** Local workers listened on loopback unless `--expect-workers` announced remote ones, although the coordinator accepts those at any time.

**Fix.** They listen at the coordinator's host whenever it has `--listen`.

**Test.** `cluster_address_test.SlowAddressTest.test_leaves_move_from_a_local_worker_to_a_late_joiner`.
