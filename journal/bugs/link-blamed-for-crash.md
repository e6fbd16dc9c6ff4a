# P3 blamed a dead link for writes that a crash had failed

Script: `metrics-p3-blames-link-for-host-crash`. Found by an independent test of [the fix of P3](failover-verdict.md), which caused it.

- **Symptom.** `broken`, "with only fault 0 on their paths", for writes with the status `host_crashed`.
- **Cause.** Only the faults during a write's own open time counted. A write that is posted after a restart, on a connection of the old incarnation, meets only the dead link.
  So does one that is posted after an outage, just before an earlier write's timeout fails the connection.
- **Fix.** `host_crashed` and `flushed` count against no failure. For `timeout`, the faults of the whole timeout count.
- **Test.** `test_error_from_a_fault_before_the_post_is_not_blamed_on_a_failure` in `cli/verdict_test.py` has both cases.
