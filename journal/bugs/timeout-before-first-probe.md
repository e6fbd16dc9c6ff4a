# A connection timed out before it had sent a probe

Script: `v2-transport-timeout-without-probe`. Found by an independent test of [the fix of the long queues](healthy-incast-long-queue.md), which caused it.

- **Symptom.** With a `transport.timeout` below 12 propagation round trips, writes ended as `timeout` after a short outage, or without a fault.
- **Cause.** The timeout counted from the last answer whenever the first probe followed that within two loss thresholds, even if those were the whole timeout.
- **Fix.** That gap is also limited to a quarter of the timeout. In the 34 scenarios of the independent survey that had failed, no write fails.
- **Test.** `ShortTimeoutTest` in `cli/long_queue_test.py`.
