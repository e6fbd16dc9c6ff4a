# A late joiner could not reach the local workers

Found by an independent test of the cluster (`cluster/late-joiner-restarts-run`): with `--listen 0.0.0.0:7000 --workers 1`, a worker that joined
from another machine stalled the run for 21 s, and sent it back to time 0.

**Cause.** Local workers listened on loopback unless `--expect-workers` announced remote ones, although the coordinator accepts those at any time.

**Fix.** They listen at the coordinator's host whenever it has `--listen`.

A worker that the user started beside the coordinator with `--join localhost:7000` had the same fault, which the manual told users to avoid. A
coordinator or a sweep that listens on every interface now tells such a worker to do the same, and it joins again. Listening everywhere whenever
there is a secret was rejected: it would open a port for runs that use loopback alone.

**Tests.** In `cluster_address_test.SlowAddressTest`, `test_leaves_move_from_a_local_worker_to_a_late_joiner` and
`test_a_worker_that_joins_through_loopback_is_reached_from_another_machine`.
